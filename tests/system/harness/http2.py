"""Writes single HTTP/2 frames, for requests that a library would not leave incomplete."""

import contextlib
import enum
import socket
import struct

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
END_STREAM, END_HEADERS = 1, 4


class FrameType(enum.IntEnum):
    DATA = 0
    HEADERS = 1
    RST_STREAM = 3
    SETTINGS = 4


class ErrorCode(enum.IntEnum):
    NO_ERROR = 0
    INTERNAL_ERROR = 2
    CANCEL = 8


def encode_string(text: str) -> bytes:
    assert len(text) < 127, f"{text!r} needs a length of several bytes"
    return bytes([len(text)]) + text.encode()


class Http2Connection:
    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(PREFACE)
        self.send_frame(FrameType.SETTINGS, 0, 0, b"")
        self.next_stream = 1

    def send_frame(self, frame_type: FrameType, flags: int, stream: int, payload: bytes) -> None:
        header = len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream)
        self.socket.sendall(header + payload)

    def start_post(self, path: str, headers: dict[str, str]) -> int:
        """Sends only the headers, and returns the stream's ID."""
        stream, self.next_stream = self.next_stream, self.next_stream + 2
        fields = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": path}
        block = b"".join(
            b"\0" + encode_string(name) + encode_string(value)
            for name, value in (fields | headers).items()
        )
        self.send_frame(FrameType.HEADERS, END_HEADERS, stream, block)
        return stream

    def finish_body(self, stream: int, body: bytes) -> None:
        self.send_frame(FrameType.DATA, END_STREAM, stream, body)

    def reset_stream(self, stream: int, code: ErrorCode) -> None:
        self.send_frame(FrameType.RST_STREAM, 0, stream, struct.pack(">I", code))

    def read_frame_types(self, stream: int, silence_seconds: float) -> list[int]:
        """Returns the types of the frames of `stream`, up to the first silence of that length."""
        self.socket.settimeout(silence_seconds)
        received, frame_types = b"", []
        with contextlib.suppress(TimeoutError):
            while chunk := self.socket.recv(1 << 16):
                received += chunk
        while received:
            if int.from_bytes(received[5:9], "big") == stream:
                frame_types.append(received[3])
            received = received[9 + int.from_bytes(received[:3], "big") :]
        return frame_types
