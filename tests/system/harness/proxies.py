"""nginx and HAProxy on loopback, with their default limits. Requests address one as "proxy"."""

from pathlib import Path

from harness.checks import wait_until
from harness.cluster import Cluster
from harness.programs import allocate_port, start_program


def start_nginx(cluster: Cluster, upstream_url: str) -> None:
    port, directory = allocate_port(), Path.cwd()
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = " ".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
    Path("nginx.conf").write_text(f"""
        daemon off; master_process off; pid {directory}/nginx.pid; error_log stderr; events {{}}
        http {{
            access_log off; {temporary_paths}
            server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {upstream_url}; }} }}
        }}""")
    start_program("nginx", "-e", "stderr", "-c", directory / "nginx.conf", log_name="proxy")
    wait_for_proxy(cluster, port)


def start_haproxy(cluster: Cluster, https_ports: list[int]) -> None:
    """Checks `/readyz` at the default interval."""
    port = allocate_port()
    options = f"ssl ca-file {cluster.directory}/authority.pem check"
    lines = ["global", "maxconn 500", "defaults", "mode http", "retries 3", "option redispatch"]
    lines += ["timeout connect 5s", "timeout client 50s", "timeout server 50s"]
    lines += ["listen api", f"bind 127.0.0.1:{port}", "option httpchk GET /readyz"]
    lines += [f"server gateway-{target} 127.0.0.1:{target} {options}" for target in https_ports]
    Path("haproxy.cfg").write_text("\n".join(lines) + "\n")
    start_program("haproxy", "-f", "haproxy.cfg", log_name="proxy")
    wait_for_proxy(cluster, port)


def wait_for_proxy(cluster: Cluster, port: int) -> None:
    cluster.http_ports["proxy"] = port
    wait_until(lambda: cluster.send_request("/livez", node="proxy")[0] != 0, 30, "the proxy")
