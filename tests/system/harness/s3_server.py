"""An in-memory S3 server on loopback, with the bucket `bucket`.

Uploads need a checksum, as in a bucket with Object Lock. The server has no `DeleteObjects`.
"""

import base64
import hashlib
import os
import re
import ssl
import threading
import time
from collections.abc import Mapping
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit


class S3Server(ThreadingHTTPServer):
    """Also sets the credentials of the programs that are started later."""

    def __init__(self, tls_context: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), S3Handler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.objects: dict[str, bytes] = {}
        self.request_lines: list[str] = []
        self.delay_seconds = 0.0
        self.page_size = 1000
        # A server that ignores `list-type=2` sends `NextMarker` instead.
        self.token_element = "NextContinuationToken"
        self.endpoint = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.archive_url = f"s3://bucket/ledger?endpoint={self.endpoint}"
        os.environ.update(AWS_ACCESS_KEY_ID="test-key", AWS_SECRET_ACCESS_KEY="test-secret")
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def format_listing(self, query: Mapping[str, str]) -> str:
        prefix, elements = query.get("prefix", ""), {}
        for key, content in sorted(self.objects.copy().items()):
            if not key.startswith(prefix):
                continue
            if "delimiter" in query and "/" in key[len(prefix) :]:
                name = key[: key.index("/", len(prefix)) + 1]
                elements[name] = f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
            else:
                elements[key] = (
                    f"<Contents><Key>{key}</Key><Size>{len(content)}</Size>"
                    f"<ETag>{compute_etag(content)}</ETag>"
                    "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
                )
        names = [name for name in elements if name > query.get("continuation-token", "")]
        page, paging = names[: self.page_size], "<IsTruncated>false</IsTruncated>"
        if len(page) < len(names):
            token = f"<{self.token_element}>{page[-1]}</{self.token_element}>"
            paging = f"<IsTruncated>true</IsTruncated>{token}"
        entries = "".join(elements[name] for name in page)
        return f"<ListBucketResult>{paging}{entries}</ListBucketResult>"


def compute_etag(content: bytes) -> str:
    return f'"{hashlib.md5(content).hexdigest()}"'


class S3Handler(BaseHTTPRequestHandler):
    server: S3Server
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self) -> None:
        time.sleep(self.server.delay_seconds)
        url, objects = urlsplit(self.path), self.server.objects
        key = unquote(url.path).removeprefix("/bucket").lstrip("/")
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.request_lines.append(self.requestline)
        checksum = base64.b64encode(hashlib.sha256(body).digest()).decode()
        if self.command == "PUT" and self.headers.get("x-amz-checksum-sha256") != checksum:
            self.send_s3_error(400, "InvalidRequest")
        elif self.command == "PUT" and "If-None-Match" in self.headers and key in objects:
            self.send_s3_error(412, "PreconditionFailed")
        elif self.command == "PUT":
            objects[key] = body
            self.send_content(200, headers={"ETag": compute_etag(body)})
        elif self.command == "DELETE":
            objects.pop(key, None)
            self.send_content(204)
        elif not key:
            query = dict(parse_qsl(url.query, keep_blank_values=True))
            self.send_content(200, self.server.format_listing(query).encode())
        elif (content := objects.get(key)) is None:
            self.send_s3_error(404, "NoSuchKey")
        else:
            self.send_object(content)

    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request

    def send_object(self, content: bytes) -> None:
        headers = {"ETag": compute_etag(content), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        match = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", ""))
        if not match:
            return self.send_content(200, content, headers)
        start, end = int(match[1]), min(int(match[2]), len(content) - 1)
        if start > end:
            return self.send_s3_error(416, "InvalidRange")
        headers["Content-Range"] = f"bytes {start}-{end}/{len(content)}"
        return self.send_content(206, content[start : end + 1], headers)

    def send_s3_error(self, status: int, code: str) -> None:
        self.send_content(status, f"<Error><Code>{code}</Code></Error>".encode())

    def send_content(
        self, status: int, content: bytes = b"", headers: Mapping[str, str] | None = None
    ) -> None:
        self.send_response(status)
        for name, value in {"Content-Length": str(len(content)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    def log_message(self, format: str, *arguments: object) -> None:
        pass
