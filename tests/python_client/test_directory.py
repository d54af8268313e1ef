"""The Python client with directories that the authority's commands publish."""

import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from qmix_source import load_directory
from qmix_source.__main__ import send_with_any_mirror
from qmix_source.client import NoCascadeError
from qmix_source.directory import Directory

from ..conftest import BINARY, REPOSITORY

SAMPLE = REPOSITORY / "crates/qmix/tests/samples/authority"


def run_authority(path: Path, line: str) -> str:
    return subprocess.check_output([BINARY, "authority", *line.split()], cwd=path, text=True)


def publish_change(path: Path, line: str, signers: list[str]) -> None:
    run_authority(path, line)
    for signer in signers:
        run_authority(path, f"sign --key {signer}.key")
    run_authority(path, "publish --output directory.bin --force")


def test_client_follows_successions_and_refuses_replaced_keys(tmp_path: Path) -> None:
    authority, fork = (shutil.copytree(SAMPLE, tmp_path / name) for name in ["authority", "fork"])
    config = Path(shutil.copy(SAMPLE / "client.toml", authority / "old.toml"))
    for old, new in [("signer", "second"), ("second", "third")]:
        key = run_authority(authority, f"keygen --key {new}.key")
        publish_change(authority, f"keys replace --authority {key}", [old, new])
    assert load_directory(config).version == 3
    assert load_directory(authority / "client.toml").version == 3

    for rate in [1, 2, 3]:
        publish_change(fork, f"cascade set-rate 0 {rate}", ["signer"])
    assert load_directory(fork / "client.toml").version == 4
    shutil.copy(fork / "directory.bin", authority)
    with pytest.warns(match="keys that were replaced"):
        assert load_directory(config).version == 3


def test_redirect_is_not_followed(tmp_path: Path) -> None:
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            paths.append(self.path)
            self.send_response(302)
            self.send_header("Location", "/client-17")
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url, config = f"http://127.0.0.1:{server.server_port}/file", tmp_path / "client.toml"
        config.write_text((SAMPLE / "client.toml").read_text().replace("directory.bin", url))
        with pytest.raises(ValueError, match="302"):
            load_directory(config)
        server.shutdown()
    assert paths == ["/file"]


def test_replaced_key_is_used_until_the_epoch_names_its_successor(tmp_path: Path) -> None:
    authority = shutil.copytree(SAMPLE, tmp_path / "authority")
    run_authority(authority, "publish --output directory.bin --force")

    def create_key(name: str) -> str:
        arguments = [BINARY, "newsroom", "keygen", "--key", str(tmp_path / name)]
        return subprocess.check_output(arguments, stdin=subprocess.DEVNULL, text=True)

    def list_added_versions(versions: range) -> list[int | None]:
        directory = load_directory(authority / "client.toml")
        mailboxes = [directory.find_mailbox_at("desk", version) for version in versions]
        return [mailbox.added_version if mailbox else None for mailbox in mailboxes]

    publish_change(authority, f"mailbox add desk {create_key('first')}", ["signer"])
    publish_change(authority, f"mailbox replace desk {create_key('second')}", ["signer"])
    assert list_added_versions(range(3, 5)) == [3, 4]
    publish_change(authority, "mailbox close desk", ["signer"])
    assert list_added_versions(range(3, 5)) == [None, None]
    publish_change(authority, f"mailbox replace desk {create_key('third')}", ["signer"])
    assert list_added_versions(range(3, 7)) == [6] * 4


def test_refusal_leads_to_the_mirror_with_a_newer_version(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    authority = shutil.copytree(SAMPLE, tmp_path / "authority")
    shutil.copy(authority / "versions/1.bin", authority / "stale.bin")
    publish_change(authority, "cascade set-rate 0 1", ["signer"])
    text = (SAMPLE / "client.toml").read_text().replace("directory.bin", "stale.bin")
    (authority / "source.toml").write_text(f'mirrors = ["directory.bin"]\n{text}')
    versions = []

    def refuse_tip(directory: Directory, *_: object) -> None:
        versions.append(directory.version)
        raise NoCascadeError

    monkeypatch.setattr("qmix_source.__main__.send_tip", refuse_tip)
    with pytest.raises(NoCascadeError):
        send_with_any_mirror(authority / "source.toml", "desk", b"tip")
    assert versions == [1, 2]


@pytest.mark.parametrize("template", ["{config}\n{line}", "socks_{line}\n{config}"])
def test_misplaced_or_misspelled_proxy_is_refused(template: str, tmp_path: Path) -> None:
    path = shutil.copytree(SAMPLE, tmp_path / "authority") / "client.toml"
    shutil.copy(path.with_name("versions") / "1.bin", path.with_name("directory.bin"))
    path.write_text(template.format(config=path.read_text(), line='proxy = "127.0.0.1:9050"'))
    with pytest.raises(ValueError, match="unknown key"):
        load_directory(path)
