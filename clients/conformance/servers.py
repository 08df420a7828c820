"""A real cluster, and a proxy that injects faults in front of it."""

import contextlib
import http.client
import http.server
import json
import os
import random
import subprocess
import threading
import time
import uuid


def run_command(*arguments):
    command = [os.environ["MERGELEDGER_BINARY"], *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def send_request(url, method, path, body, headers):
    with contextlib.closing(
        http.client.HTTPConnection(url.removeprefix("http://"), timeout=60)
    ) as connection:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read()


def wait_until(predicate):
    deadline = time.monotonic() + 60
    while not predicate():
        assert time.monotonic() < deadline, "predicate is still false after 60 s"
        time.sleep(0.02)


def create_operation(operation_type, **fields):
    return {"type": operation_type, "id": f"id-{uuid.uuid4()}", **fields}


def create_leg(payer, payee, amount):
    return {"from": payer, "to": payee, "amount": str(amount), "asset": 1}


def create_transfer(accounts, amount=1):
    return create_operation("transfer", legs=[create_leg(*accounts, amount)])


def generate_account_id():
    """A float cannot hold it, nor a signed integer of 64 bits."""
    return str(random.randrange(2**63, 2**64) | 1)


class Cluster:
    def __init__(self, directory):
        self.directory = directory

    def start_nodes(self):
        options = ["--directory", self.directory, "--block-interval", "20ms", "--indexer"]
        run_command("local", "start", *options)
        manifest = json.loads((self.directory / "cluster.json").read_text())
        self.profile, self.token = manifest["profile"], manifest["token"]
        self.urls = [node["http_url"] for node in manifest["nodes"]]
        self.pids = [node["pid"] for node in manifest["nodes"]]

    def run_command(self, *arguments):
        return run_command("--profile", self.profile, *arguments)

    def call_api(self, path, fields=None):
        method, body = ("POST", json.dumps(fields)) if fields else ("GET", None)
        headers = {"Authorization": f"Bearer {self.token}"}
        for _ in range(20):
            status, data = send_request(self.urls[0], method, path, body, headers)
            if status != 503:
                break
            time.sleep(1)
        assert status == 200, data
        return json.loads(data)

    def commit_operations(self, *operations):
        results = self.call_api("/v1/operations", {"operations": operations})["results"]
        assert {result["status"] for result in results} == {"committed"}

    def get_balance(self, account):
        return int(self.call_api(f"/v1/accounts/{account}")["balance"])


class Proxy(http.server.ThreadingHTTPServer):
    """Applies the next of `faults` to each request, and forwards requests once there is none.

    A fault gets a `Handler`. `requests` has the arrival time and the JSON body of every request.
    """

    request_queue_size = 1024

    def __init__(self, target_url, faults):
        super().__init__(("127.0.0.1", 0), Handler)
        self.target_url, self.faults, self.requests = target_url, iter(faults), []
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()


class Handler(http.server.BaseHTTPRequestHandler):
    def handle_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((time.monotonic(), json.loads(self.body or "null")))
        with contextlib.suppress(ConnectionError):
            next(self.server.faults, Handler.forward_reply)(self)

    do_GET = do_POST = handle_request

    def log_message(self, *_):
        pass

    def forward_request(self):
        """As a fault, this loses the reply."""
        names = [name for name in ("Authorization", "Idempotency-Key") if name in self.headers]
        headers = {name: self.headers[name] for name in names}
        return send_request(self.server.target_url, self.command, self.path, self.body, headers)

    def send_reply(self, status, data, headers=None):
        self.send_response(status)
        for header in (headers or {"Content-Length": len(data)}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(data)

    def forward_reply(self):
        self.send_reply(*self.forward_request())

    def withhold_reply(self):
        self.forward_request()
        self.rfile.read()
