"""Counts the bytes of a source's directory downloads, and times the commands that read a directory.

Usage: measure_directory.py QMIX WORK_DIRECTORY [CASCADE_COUNT MAILBOX_COUNT [VERSION_COUNT]]

It builds a network with the authority's commands, by default of 48 cascades and 4,000 mailboxes,
and serves its files with a static web server. No relay runs, so every tip is refused. The keys in
WORK_DIRECTORY are reused. With VERSION_COUNT, it first publishes that many further versions.
"""

import json
import os
import shutil
import socket
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

RELAYS_PER_CASCADE = 21
REQUEST_COUNT = 9


class CountingHandler(SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "Mirror"

    def copyfile(self, source: Any, outputfile: Any) -> None:
        content = source.read()
        self.close_connection = len(content) > self.server.max_response_bytes
        self.server.responses.append((self.path, min(len(content), self.server.max_response_bytes)))
        with suppress(ConnectionError):
            outputfile.write(content[: self.server.max_response_bytes])

    def log_message(self, format: str, *args: Any) -> None:
        pass


class Mirror(ThreadingHTTPServer):
    max_response_bytes = sys.maxsize
    request_queue_size = 64

    def __init__(self, directory: str) -> None:
        super().__init__(("127.0.0.1", 0), partial(CountingHandler, directory=directory))
        self.responses: list[tuple[str, int]] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Benchmark:
    def __init__(self, binary: str, closed_port: int) -> None:
        self.binary, self.closed_port, self.mirror = binary, closed_port, Mirror("run/www")

    def run_command(self, line: str, label: str = "", exit_code: int = 0) -> str:
        """Prints the command's time if it has a label."""
        start_time, arguments = time.monotonic(), [self.binary, *line.split()]
        result = subprocess.run(arguments, input="tip", capture_output=True, text=True)
        if result.returncode != exit_code:
            sys.exit(f"qmix {line[:80]}: exit code {result.returncode}: {result.stderr}")
        if label:
            print(f"{time.monotonic() - start_time:7.2f} s  {label}", flush=True)
        return result.stdout.strip()

    def run_authority(self, line: str, is_timed: bool = True) -> str:
        label = "authority " + " ".join(line.split()[:2]) if is_timed else ""
        return self.run_command(f"authority --dir run {line}", label)

    def publish_change(self, line: str, is_timed: bool = True) -> None:
        for step in [
            line,
            "sign --key signer.key",
            "publish --force --output run/www/directory.bin",
        ]:
            self.run_authority(step, is_timed)

    def create_relay(self, index: int) -> str:
        """Returns the path of a descriptor with addresses that refuse connections."""
        host, path = f"127.1.{index // 250}.{index % 250 + 1}", f"keys/relay-{index}"
        Path(f"{path}/relay.toml").unlink(missing_ok=True)
        Path(f"{path}/descriptor.toml").unlink(missing_ok=True)
        self.run_command(
            f"relay init --dir {path} --name relay-{index} --host {host} --bandwidth-mbit 1000 "
            f"--peer-port 7000 --public-port {self.closed_port} --network run/client.toml"
        )
        return f"{path}/descriptor.toml"

    def create_newsroom(self, index: int) -> str:
        path = Path(f"keys/newsroom-{index}.public")
        if not path.exists():
            path.write_text(self.run_command(f"newsroom keygen --key keys/newsroom-{index}.key"))
        return path.read_text()

    def create_network(self, cascade_count: int, mailbox_count: int) -> None:
        shutil.rmtree("run", ignore_errors=True)
        Path("signer.key").unlink(missing_ok=True)
        url = f"http://127.0.0.1:{self.mirror.server_port}/directory.bin"
        signer = self.run_command("authority keygen --key signer.key")
        self.run_authority(f"init --url {url} --authority {signer}")
        with ThreadPoolExecutor(4) as executor:
            paths = list(executor.map(self.create_relay, range(cascade_count * RELAYS_PER_CASCADE)))
            keys = executor.map(self.create_newsroom, range(mailbox_count))
            rows = [f"newsroom-{index},{key},1\n" for index, key in enumerate(keys)]
        Path("run/newsrooms.csv").write_text("name,public_key,popularity\n" + "".join(rows))
        self.publish_change(f"build --newsrooms run/newsrooms.csv {' '.join(paths)}")

    def start_source(self, name: str, label: str, mailbox: str = "newsroom-0") -> None:
        """Runs `source send` with the cache of the source called name, and prints its traffic."""
        shutil.copy("run/client.toml", f"run/{name}.toml")
        self.mirror.responses.clear()
        self.run_command(
            f"source send --config run/{name}.toml --to {mailbox}", f"source send: {label}", 3
        )
        sizes = [size for _, size in self.mirror.responses]
        print(f"{sum(sizes):9} bytes in {len(sizes)} requests", flush=True)

    @contextmanager
    def serve_page(self, name: str, label: str) -> Iterator[str]:
        """Runs `source serve`, prints the traffic of its download, and yields its URL."""
        shutil.copy("run/client.toml", f"run/{name}.toml")
        self.mirror.responses.clear()
        arguments = [self.binary, "source", "serve", "--config", f"run/{name}.toml"]
        start_time = time.monotonic()
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout is not None
                url = process.stdout.readline().split()[1]
                while not has_content(f"run/{name}.cache", "run/www/directory.bin"):
                    time.sleep(0.01)
                sizes = [size for _, size in self.mirror.responses]
                print(f"{time.monotonic() - start_time:7.2f} s  source serve: {label}")
                print(f"{sum(sizes):9} bytes in {len(sizes)} requests", flush=True)
                yield url
            finally:
                process.terminate()


def has_content(path: str, expected_path: str) -> bool:
    return Path(path).exists() and Path(path).read_bytes() == Path(expected_path).read_bytes()


def time_request(url: str, path: str, build_body: Callable[[int], object] | None = None) -> None:
    durations = []
    for index in range(REQUEST_COUNT):
        body = json.dumps(build_body(index)).encode() if build_body else None
        headers = {"Content-Type": "application/json", "Origin": url.rsplit("/", 2)[0]}
        request = urllib.request.Request(url + path, body, headers)
        start_time = time.monotonic()
        with urllib.request.urlopen(request) as response:
            response.read()
        durations.append(time.monotonic() - start_time)
    median, method = statistics.median(durations), request.get_method()
    print(f"{median:7.3f} s  {method} {path}, at most {max(durations):.3f} s", flush=True)


def run_benchmark(benchmark: Benchmark, mailbox_count: int) -> None:
    last_mailbox = f"newsroom-{mailbox_count - 1}"
    benchmark.start_source("source", "first start")
    benchmark.start_source("source", "no change")
    new_key = benchmark.create_newsroom(mailbox_count)
    changes = [
        f"mailbox add newsroom-{mailbox_count} {new_key} --like newsroom-0",
        f"mailbox close newsroom-{mailbox_count // 2}",
        "cascade set-rate 0 500",
    ]
    for change in changes:
        benchmark.publish_change(change)
        benchmark.start_source("source", "after " + " ".join(change.split()[:2]), last_mailbox)

    benchmark.mirror.max_response_bytes = Path("run/www/directory.bin").stat().st_size * 2 // 3
    benchmark.start_source("resumed", "interrupted after two thirds")
    benchmark.mirror.max_response_bytes = sys.maxsize
    benchmark.start_source("resumed", "resumed")

    with benchmark.serve_page("page", "first start"):
        pass
    benchmark.publish_change("cascade set-page-interval 2000")
    with benchmark.serve_page("page", "after cascade set-page-interval") as url:
        time_request(url, "api/mailboxes")
        time_request(url, "api/tips", lambda index: {"mailbox": last_mailbox, "text": f"{index}"})
        time_request(url, "api/tips")
    for line in ["show", "client-config"]:
        benchmark.run_authority(line)
    benchmark.run_command("status --config run/client.toml", "status", 1)
    options = "--config run/client.toml --bridge wss://bridge.example.org --output run/page.html"
    print(benchmark.run_authority(f"web-page {options}"))


def main() -> None:
    binary, work_directory = os.path.abspath(sys.argv[1]), sys.argv[2]
    counts = [int(text) for text in sys.argv[3:]] or [48, 4000]
    cascade_count, mailbox_count, version_count = [*counts, 0][:3]
    os.makedirs(work_directory, exist_ok=True)
    os.chdir(work_directory)
    # A socket that is bound and does not listen refuses connections, on every loopback address.
    with socket.socket() as closed_socket:
        closed_socket.bind(("", 0))
        benchmark = Benchmark(binary, closed_socket.getsockname()[1])
        benchmark.create_network(cascade_count, mailbox_count)
        for index in range(version_count):
            benchmark.publish_change(f"cascade set-rate 0 {1000 + index}", is_timed=False)
        run_benchmark(benchmark, mailbox_count)


if __name__ == "__main__":
    main()
