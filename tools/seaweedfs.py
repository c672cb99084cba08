"""A real S3 server on loopback, for tests and benchmarks."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .local_cluster import wait_until

ACCESS = {"AWS_ACCESS_KEY_ID": "the-key-id", "AWS_SECRET_ACCESS_KEY": "the-secret-key",
          "AWS_SESSION_TOKEN": "", "AWS_REGION": "us-east-1"}


@contextlib.contextmanager
def running_seaweedfs(folder: Path, port: int, public: bool = False) -> Iterator[str]:
    """Gives its endpoint. It takes eight ports, and has the bucket "bucket"."""
    credentials = {"accessKey": ACCESS["AWS_ACCESS_KEY_ID"],
                   "secretKey": ACCESS["AWS_SECRET_ACCESS_KEY"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [
        {"name": "neap", "credentials": [credentials], "actions": ["Admin"]},
        *[{"name": "anonymous", "actions": ["Read", "List"]}] * public]}))
    ports = [f"{part}.port{kind}" for part in ("s3", "master", "volume", "filer")
             for kind in ("", ".grpc")]
    with open(folder / "log", "w") as log, subprocess.Popen(
            ["weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
             "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=32",
             "-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
             "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
             *(f"-{flag}={port + i}" for i, flag in enumerate(ports))],
            cwd=folder, stdout=log, stderr=log) as server:
        try:
            wait_until(lambda: "created bucket" in subprocess.run(
                ["weed", "shell", f"-master=127.0.0.1:{port + 2}.{port + 3}",
                 f"-filer=127.0.0.1:{port + 6}.{port + 7}"], cwd=folder, timeout=120,
                input="s3.bucket.create -name bucket", capture_output=True, text=True).stdout,
                timeout=180, every=0.3)
            yield f"http://127.0.0.1:{port}"
        finally:
            server.kill()
