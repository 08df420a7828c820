"""Gateways that serve HTTPS on loopback, with a certificate of the cluster's authority."""

from harness.checks import wait_until
from harness.cluster import Cluster
from harness.programs import Process, run_program


def run_curl(cluster: Cluster, *arguments: object) -> str:
    options = ("--silent", "--cacert", cluster.directory / "authority.pem")
    header = f"Authorization: Bearer {cluster.token}"
    return run_program("curl", *options, "--header", header, *arguments, check=False).stdout


def start_https_gateway(cluster: Cluster, port: int, check_path: str = "/readyz") -> Process:
    """Issues the profile `gateway`, unless it exists."""
    if not cluster.get_profile("gateway").exists():
        cluster.issue_server_certificate("gateway")
    process = cluster.start_command("gateway", "--listen", f"127.0.0.1:{port}", profile="gateway")
    url = f"https://127.0.0.1:{port}{check_path}"
    wait_until(lambda: run_curl(cluster, url) == "ok\n", 30, "a ready gateway")
    return process
