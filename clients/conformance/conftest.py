import contextlib

import pytest
from drivers import LIBRARIES, Driver, build_driver
from servers import Cluster, Proxy, create_operation, generate_account_id, run_command


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start_nodes()
        yield cluster
    finally:
        run_command("local", "stop", "--directory", cluster.directory)


@pytest.fixture(scope="session")
def driver_commands(tmp_path_factory):
    return {name: build_driver(name, tmp_path_factory.mktemp(name)) for name in LIBRARIES}


@pytest.fixture(params=LIBRARIES)
def library(request):
    return request.param


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_any_driver(cluster, driver_commands, exit_stack):
    def start_any_driver(library, urls=None, **options):
        defaults = {"token": cluster.token, "timeout": 90, "attempt_timeout": 30}
        driver = Driver(
            driver_commands[library], {"urls": urls or cluster.urls} | defaults | options
        )
        exit_stack.callback(driver.kill_process)
        return driver

    return start_any_driver


@pytest.fixture
def start_driver(start_any_driver, library):
    return lambda *arguments, **options: start_any_driver(library, *arguments, **options)


@pytest.fixture
def start_proxy(cluster, exit_stack):
    def start_proxy(faults=()):
        proxy = exit_stack.enter_context(Proxy(cluster.urls[0], faults))
        exit_stack.callback(proxy.shutdown)
        return proxy

    return start_proxy


@pytest.fixture
def accounts(cluster):
    """A new payer with balance 1,000,000, and a new payee with balance 0."""
    ids = generate_account_id(), generate_account_id()
    cluster.commit_operations(
        *(create_operation("create_account", account=id, asset=1) for id in ids)
    )
    cluster.commit_operations(create_operation("mint", to=ids[0], amount="1000000", asset=1))
    return ids


@pytest.fixture(scope="session")
def pay_token(cluster):
    return cluster.run_command("token", "create", "--name", "checkout", "--role", "pay")
