"""Usage: relay.py ROUTES DELAY_SECONDS

Forwards connections with a delay in each direction. ROUTES is a JSON list of [source, target].
Each of these is a loopback port, or the path of a Unix socket.
"""

import asyncio
import json
import sys
from asyncio import StreamReader, StreamWriter

Address = int | str


async def copy_with_delay(reader: StreamReader, writer: StreamWriter, delay: float) -> None:
    loop = asyncio.get_running_loop()
    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while True:
            due_time, chunk = await queue.get()
            await asyncio.sleep(max(0, due_time - loop.time()))
            if not chunk or writer.is_closing():
                return writer.close()
            writer.write(chunk)

    task, chunk = asyncio.create_task(write_chunks()), None
    while chunk != b"":
        try:
            chunk = await reader.read(1 << 20)
        except OSError:
            chunk = b""
        queue.put_nowait((loop.time() + delay, chunk))
    await task


async def start_route(source: Address, target: Address, delay: float) -> asyncio.Server:
    async def relay_connection(reader: StreamReader, writer: StreamWriter) -> None:
        try:
            target_reader, target_writer = await (
                asyncio.open_connection("127.0.0.1", target)
                if isinstance(target, int)
                else asyncio.open_unix_connection(target)
            )
        except OSError:
            return writer.close()
        await asyncio.gather(
            copy_with_delay(reader, target_writer, delay),
            copy_with_delay(target_reader, writer, delay),
        )

    if isinstance(source, int):
        return await asyncio.start_server(relay_connection, "127.0.0.1", source)
    return await asyncio.start_unix_server(relay_connection, source)


async def serve_routes(routes: list[tuple[Address, Address]], delay: float) -> None:
    servers = [await start_route(source, target, delay) for source, target in routes]
    print("listening")
    await asyncio.gather(*(server.serve_forever() for server in servers))


if __name__ == "__main__":
    asyncio.run(serve_routes(json.loads(sys.argv[1]), float(sys.argv[2])))
