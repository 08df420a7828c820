"""Renewals of files that have another owner, are behind a link, or are briefly unreadable."""

import os
import re
import shutil
import ssl
import struct
from pathlib import Path

import pytest

from harness.checks import check_promise, format_result, poll_until, require_condition, wait_until
from harness.deployment import Deployment
from harness.programs import (
    BINARY,
    SOURCE_DIRECTORY,
    allocate_port,
    read_log,
    resolve_path,
    run_program,
    start_program,
)
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=15, core_count=2)

SERVICE_USER = 65534


def issue_gateway_profile():
    """Returns a new cluster, and the path of its profile `gateway`."""
    cluster = start_small_ledger({1: 0})
    cluster.issue_server_certificate("gateway")
    return cluster, cluster.get_profile("gateway")


def test_renewal_keeps_the_owner_of_a_profile():
    cluster, profile = issue_gateway_profile()
    os.chown(profile, SERVICE_USER, SERVICE_USER)
    cluster.run_command("certificate", "renew", profile)
    owner = profile.stat().st_uid, profile.stat().st_gid
    check_promise(owner == (SERVICE_USER, SERVICE_USER), f"the new user and group are {owner}")


def test_renewal_keeps_the_acl_of_a_profile():
    cluster, profile = issue_gateway_profile()
    # The version, and then the tag, the permissions and the ID of each entry; see acl(5).
    entries = [(0x01, 6, -1), (0x02, 4, SERVICE_USER), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    name = "system.posix_acl_access"
    os.setxattr(profile, name, acl)
    cluster.run_command("certificate", "renew", profile)
    check_promise(name in os.listxattr(profile), "the file has lost its ACL")
    check_promise(os.getxattr(profile, name) == acl, "the file has another ACL")


def test_node_of_the_systemd_unit_loads_a_renewed_file():
    """Runs the unit's commands without systemd, on a node file that only root can read."""
    cluster = Deployment([{}])
    directory = resolve_path("service")
    installed_file = directory / "etc/node.toml"
    for name in ("etc", "credentials", "state"):
        (directory / name).mkdir(parents=True)
    shutil.copy(cluster.get_node_file(1), installed_file)
    unit = (SOURCE_DIRECTORY / "deploy/mergeledger.service").read_text()
    if re.search("^LoadCredential=", unit, re.MULTILINE):
        os.chown(shutil.copy(installed_file, directory / "credentials"), SERVICE_USER, -1)
    os.chown(directory / "state", SERVICE_USER, -1)
    for text, replacement in {
        "/usr/local/bin/mergeledger": shutil.copy(BINARY, "./mergeledger"),
        "/etc/mergeledger": "service/etc",
        "${CREDENTIALS_DIRECTORY}": "service/credentials",
        "%S": "service/state",
        "chown mergeledger": f"chown {SERVICE_USER}",
    }.items():
        unit = unit.replace(text, replacement)
    for command in re.findall("^ExecStartPre=[-+]*(.*)", unit, re.MULTILINE):
        run_program(*command.split())
    [command] = re.findall("^ExecStart=(.*)", unit, re.MULTILINE)
    Path().chmod(0o711)
    cluster.processes[1] = start_program(*command.split(), user=SERVICE_USER, log_name="node")
    cluster.bootstrap_empty_ledger()

    cluster.run_command("certificate", "renew", "--valid-for", "1d", installed_file)
    seconds = cluster.fetch_metrics(1)["certificate_validity_seconds"]
    check_promise(0 < seconds <= 86400, f"the node's certificate is valid for {seconds} s")


def test_rotation_renews_the_target_of_a_symbolic_link():
    cluster, link = issue_gateway_profile()
    target = link.rename(Path("target.toml").absolute())
    link.symlink_to(target)
    old_text = target.read_text()
    result = cluster.run_command("authority", "add", check=False)
    if result.returncode != 0:
        return require_condition(link.name in result.stderr, format_result(result))
    check_promise(target.read_text() != old_text, "the command left the link's target unchanged")
    check_promise(link.is_symlink(), "the command replaced the link with a regular file")


def test_gateway_loads_a_renewed_profile_once_it_is_readable():
    cluster, source = issue_gateway_profile()
    profile, port = Path("gateway.toml"), allocate_port()

    def fetch_certificate():
        try:
            return ssl.get_server_certificate(("127.0.0.1", port), timeout=10)
        except OSError:
            return None

    def has_failed_reload():
        return fetch_certificate() and "Permission denied" in read_log("gateway")

    shutil.copy(source, profile)
    os.chown(profile, SERVICE_USER, -1)
    # Root can read every file, and the binary's directory may be closed to other users.
    command = [shutil.copy(BINARY, "./mergeledger"), "--profile", profile, "gateway", "--listen"]
    start_program(*command, f"127.0.0.1:{port}", user=SERVICE_USER, log_name="gateway")
    old_certificate = poll_until(fetch_certificate, 30)
    require_condition(old_certificate, f"the gateway does not listen: {read_log('gateway')}")

    cluster.run_command("certificate", "renew", source)
    os.replace(shutil.copy(source, "renewed.toml"), profile)
    wait_until(has_failed_reload, 30, "a failed reload")
    os.chown(profile, SERVICE_USER, -1)
    is_renewed = poll_until(lambda: fetch_certificate() not in (None, old_certificate), 8)
    check_promise(is_renewed, "the gateway has the old certificate 8 s after the chown")
