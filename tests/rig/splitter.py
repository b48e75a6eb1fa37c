"""A proxy in front of the fleet's relay that holds the bytes between chosen pairs of nodes, one way or both.

    python splitter.py RELAY_ADDRESS RULES.json     prints its port

The rules are a list of [sender, receiver]; a broker goes by its name as a dialler, and by its address
otherwise.
It talks to nothing but that relay, on loopback.
"""

import asyncio
import base64
import contextlib
import json
import os
import re
import sys
from pathlib import Path

held = set()


async def carry(reader, writer, pair):
    with contextlib.suppress(OSError):
        while True:
            data = await reader.read(1 << 18)
            while pair in held:
                await asyncio.sleep(0.05)
            if not data:
                break
            writer.write(data)
            await writer.drain()
    writer.close()


async def serve(reader, writer):
    try:
        head = await reader.readuntil(b"\r\n\r\n")
        target = head.split()[1].decode()
        dialler = base64.b64decode(re.search(rb"(?i)basic (\S+)", head)[1]).decode().split(":")[0]
        host, port = sys.argv[1].rsplit(":", 1)
        far_reader, far_writer = await asyncio.open_connection(host, int(port))
    except (OSError, asyncio.IncompleteReadError):
        writer.close()
        return
    far_writer.write(head)
    await asyncio.gather(
        carry(reader, far_writer, (dialler, target)), carry(far_reader, writer, (target, dialler))
    )


async def main():
    global held
    server, parent = (
        await asyncio.start_server(serve, sys.argv[1].rsplit(":", 1)[0], 0, backlog=1024),
        os.getppid(),
    )
    print(server.sockets[0].getsockname()[1], flush=True)
    while os.getppid() == parent:
        held = {tuple(pair) for pair in json.loads(Path(sys.argv[2]).read_text())}
        await asyncio.sleep(0.05)


asyncio.run(main())
