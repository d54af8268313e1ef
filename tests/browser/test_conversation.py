"""Conversations between a source and a newsroom, while two members of every group cheat."""

import json
import re
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import pytest
from playwright.sync_api import Browser, Page, expect

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, StartServer, run_until_ready
from ..promise_check.cheaters import Cheater, run_attack
from ..promise_check.history import EXIT_REFUSED
from ..promise_check.network import start_network, wait_until
from .conftest import get_launch_options
from .socks_proxy import CountingProxy, run_proxy
from .source_page import (
    enter_passphrase,
    fill_form,
    record_passphrase,
    set_fake_time,
    submit_tip,
)
from .web_page import serve_files, wait_for_tip_state, write_web_file

ATTACKS = ["censor", "corrupt_mailbox", "equivocate", "replay", "tamper"]
CHEATER_INDEXES = [0, 3]
COVER_OPTION = ["--cover-interval", "0.5"]
FOLLOW_UP_SCRIPT = """async (tip) => {
  const line = await (await import("/qmix.js")).openTipLine();
  let replies = [];
  for (let count = 0; count < 180 && replies.length === 0; count++) {
    ({ replies } = await line.readReplies(tip.passphrase, tip.newsroom));
    await new Promise((resolve) => setTimeout(resolve, 1000));
  }
  const { state } = await line.waitForTip(await line.submitTip({ ...tip, isFollowUp: true }));
  return [...replies.map(({ text }) => text), state];
}"""

pytestmark = pytest.mark.xdist_group("cheating_devnet")


@dataclass(frozen=True)
class CheatingDevnet(Devnet):
    cheaters: list[Cheater]

    def count_actions(self) -> list[Counter[str]]:
        return [cheater.count_actions() for cheater in self.cheaters]


@pytest.fixture(scope="module")
def cheating_devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[CheatingDevnet]:
    """Three groups of seven with short epochs. Each cheater runs all of ATTACKS at once."""
    path, lab_binary = tmp_path_factory.mktemp("cheating"), Path(BINARY).with_name("qmix-lab")
    with ExitStack() as stack:
        network = stack.enter_context(
            start_network(Path(BINARY), path, "--delay-ms", "0-0", "--epoch-seconds", "4")
        )
        cheaters = [
            Cheater(lab_binary, group[index], CHEATER_INDEXES)
            for group in network.groups
            for index in CHEATER_INDEXES
        ]
        assert len(cheaters) == 6
        for kind in ATTACKS:
            stack.enter_context(run_attack(cheaters, kind))
        yield CheatingDevnet(path, cheaters)


def create_client_directory(devnet: Devnet, path: Path, extra_config: str = "") -> Path:
    """Returns a client.toml in the new directory path, as on a computer that never ran qmix."""
    path.mkdir()
    shutil.copy(devnet.path / "directory.bin", path)
    (path / "client.toml").write_text(extra_config + devnet.config.read_text())
    return path / "client.toml"


def find_files_with_text(directory: Path, texts: list[str]) -> list[Path]:
    patterns = [text.encode(encoding) for text in texts for encoding in ("utf-8", "utf-16-le")]
    paths = filter(Path.is_file, directory.rglob("*"))
    return [path for path in paths if any(map(path.read_bytes().__contains__, patterns))]


def send_reply(inbox: Page, text: str) -> None:
    inbox.locator("#reply-text").fill(text)
    inbox.locator("#send-reply").click()


def test_conversation_through_both_pages_leaves_nothing_on_the_sources_disk(
    browser: Browser,
    page: Page,
    cheating_devnet: CheatingDevnet,
    start_server: StartServer,
    tmp_path: Path,
) -> None:
    tip, follow_up = "The harbour audit was altered.", "Page 14, the second table."
    answers = [
        '<a href="//example.invalid">Which</a> page? <img src=x onerror="alert(1)">\nأي صفحة؟',
        "We have found the table.",
    ]
    devnet, inbox = cheating_devnet, page
    browser_type = browser.browser_type
    mailbox = "newsroom-8" if browser_type.name == "chromium" else "newsroom-16"
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments(mailbox)))
    initial_counts = devnet.count_actions()

    options = get_launch_options(browser_type.name)
    with browser_type.launch_persistent_context(tmp_path / "profile", **options) as context:
        page = context.new_page()
        config = create_client_directory(devnet, tmp_path / "first")
        with run_until_ready("source", "serve", "--config", config, *COVER_OPTION) as url:
            page.goto(url)
            fill_form(page, mailbox, tip)
            page.get_by_role("button", name="Send tip").click()
            passphrase = record_passphrase(page)
            expect(page.locator("#tips .badge")).to_have_text("Saved")
            inbox.locator(".tip-row").click()
            expect(inbox.locator("#reader-text")).to_have_text(tip)
            send_reply(inbox, answers[0])
            # This process keeps checking although it is never asked for replies.
            wait_for_download_rounds(url, 3)

        config = create_client_directory(devnet, tmp_path / "second")
        page.goto(start_server("source", "serve", "--config", config, *COVER_OPTION))
        enter_passphrase(page, passphrase, mailbox)
        expect(page.locator("#replies .tip-text")).to_have_text(answers[:1])
        assert page.locator("#replies .tip-text *").count() == 0
        expect(page.locator("#replies strong")).to_have_text(mailbox)
        expect(page.get_by_text("compare who used the tip line each time")).to_be_visible()
        page.get_by_label("Your follow-up").fill(follow_up)
        page.get_by_role("button", name="Send follow-up").click()

        expect(inbox.locator("#thread .tip-text")).to_have_text([tip, answers[0], follow_up])
        send_reply(inbox, answers[1])
        expect(page.locator("#replies .tip-text")).to_have_text(answers)
        assert page.evaluate("localStorage.length + sessionStorage.length") == 0
        page.get_by_role("button", name="Hide answers").click()
        assert answers[1] not in page.content()
        expect(page.get_by_label("Your passphrase")).to_have_value("")
        page.evaluate("localStorage.setItem('control', 'a stored control text')")
        # A browser saves the fields of a page that it leaves, unless they opt out.
        page.get_by_label("Your passphrase").fill(passphrase)
        page.goto("about:blank")

    assert find_files_with_text(tmp_path, ["a stored control text"]) != []
    assert find_files_with_text(tmp_path, [passphrase, tip, follow_up, *answers]) == []
    counts = list(map(Counter.__sub__, devnet.count_actions(), initial_counts))
    assert all(counts) and set().union(*counts) == set(ATTACKS), counts


def test_conversation_through_the_page_and_the_module_for_browsers(
    browser: Browser,
    page: Page,
    cheating_devnet: CheatingDevnet,
    start_server: StartServer,
    tmp_path: Path,
) -> None:
    tip, answer, follow_up = "The pier was never inspected.", "Which pier?", "The eastern one."
    devnet, inbox, browser_type = cheating_devnet, page, browser.browser_type
    mailbox = "newsroom-10" if browser_type.name == "chromium" else "newsroom-12"
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments(mailbox)))
    initial_counts = devnet.count_actions()
    write_web_file(devnet, tmp_path / "index.html")
    write_web_file(devnet, tmp_path / "qmix.js")
    (tmp_path / "site.html").write_text("<!doctype html>")

    options = get_launch_options(browser_type.name)
    with (
        serve_files(tmp_path) as port,
        browser_type.launch_persistent_context(tmp_path / "profile", **options) as context,
    ):
        page = context.new_page()
        page.goto(f"http://127.0.0.1:{port}/")
        submit_tip(page, mailbox, tip)
        passphrase = record_passphrase(page)
        wait_for_tip_state(page, "Saved")
        inbox.locator(".tip-row").click()
        expect(inbox.locator("#reader-text")).to_have_text(tip)
        send_reply(inbox, answer)

        page.reload()
        enter_passphrase(page, passphrase, mailbox)
        expect(page.locator("#replies .tip-text")).to_have_text(answer)

        page.goto(f"http://127.0.0.1:{port}/site.html")
        tip_fields = {"newsroom": mailbox, "text": follow_up, "passphrase": passphrase}
        assert page.evaluate(FOLLOW_UP_SCRIPT, tip_fields) == [answer, "saved"]
        expect(inbox.locator("#thread .tip-text")).to_have_text([tip, answer, follow_up])

    assert find_files_with_text(tmp_path / "profile", [passphrase, tip, answer, follow_up]) == []
    counts = list(map(Counter.__sub__, devnet.count_actions(), initial_counts))
    assert any(count["censor"] for count in counts), counts


def run_command(*arguments: str | Path, text: str = "") -> subprocess.CompletedProcess[str]:
    """Requires exit code 0, and repeats the command while its exit code asks for that."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        result = subprocess.run([BINARY, *arguments], input=text, capture_output=True, text=True)
        if result.returncode == 0:
            return result
        assert result.returncode == EXIT_REFUSED and time.monotonic() < deadline, result.stderr


def request_api(url: str, path: str, body: object = None) -> Any:
    headers = {"content-type": "application/json", "origin": url.rsplit("/", 2)[0]}
    data = None if body is None else json.dumps(body).encode()
    with urlopen(Request(f"{url}api/{path}", data, headers)) as response:
        return json.load(response)


def wait_for_download_rounds(url: str, round_count: int) -> None:
    assert wait_until(
        lambda: request_api(url, "tips")["reply_feed"]["round_count"] >= round_count,
        TIMEOUT_SECONDS,
    )


def open_replies_after_one_round(config: Path, proxy: CountingProxy, passphrase: str) -> list[str]:
    """Returns the replies that a new process finds. Fails if it connects before the first search,
    or if any search after that one's round causes a connection."""
    connection_count = proxy.connection_count
    with run_until_ready("source", "serve", "--config", config, "--no-cover") as url:
        assert not wait_until(lambda: proxy.connection_count > connection_count, 1)
        other_passphrase = request_api(url, "passphrases", {})
        request_api(url, "replies", {"passphrase": other_passphrase})
        wait_for_download_rounds(url, 1)
        connection_count = proxy.connection_count
        replies, unrelated_replies = (
            request_api(url, "replies", {"passphrase": words})["replies"]
            for words in (passphrase, other_passphrase)
        )
        assert unrelated_replies == []
        assert not wait_until(lambda: proxy.connection_count > connection_count, 1)
    return [reply["text"] for reply in replies]


def test_commands_hold_a_conversation_and_opening_the_page_causes_no_traffic(
    cheating_devnet: CheatingDevnet,
    start_server: StartServer,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    devnet, mailbox = cheating_devnet, "newsroom-24"
    newsroom_arguments = devnet.get_newsroom_arguments(mailbox)
    thread_arguments = [*newsroom_arguments[-2:], "--tip", "1"]
    config = create_client_directory(devnet, tmp_path / "first")
    send_arguments: list[str | Path] = ["source", "send", "--config", config, "--to", mailbox]
    passphrase_path = tmp_path / "passphrase"
    output = run_command(*send_arguments, "--allow-replies", text="The tip.").stdout
    passphrase_path.write_text(output, encoding="utf-16")
    passphrase_option: list[str | Path] = ["--passphrase-file", passphrase_path]
    result = run_command(*send_arguments, "--follow-up", *passphrase_option, text="The follow-up.")
    assert "three linked packets identify you" in result.stderr
    devnet.wait_for_tips(mailbox, 2)
    thread = run_command("newsroom", "thread", *thread_arguments).stdout
    assert "The tip." in thread and "The follow-up." in thread

    run_command("newsroom", "reply", *thread_arguments, text="Thanks\x1b[2J\u202e.")
    start_server("newsroom", "serve", *newsroom_arguments)
    with run_proxy() as proxy:
        proxy_line = f'proxy = "127.0.0.1:{proxy.server_address[1]}"\n'
        config = create_client_directory(devnet, tmp_path / "second", proxy_line)
        passphrase, expected = output.splitlines()[0], r"Thanks\x1b[2J\u{202e}."
        # With this slow clock, no scheduled round is due during the test.
        with monkeypatch.context() as environment:
            set_fake_time(environment, "+0 x0.001")
            assert wait_until(
                lambda: open_replies_after_one_round(config, proxy, passphrase) == [expected],
                TIMEOUT_SECONDS,
            )

        # Control: the proxy does see the command, which downloads when it is asked to read.
        connection_count = proxy.connection_count
        arguments: list[str | Path] = ["source", "replies", "--config", config, *passphrase_option]
        pattern = rf"Reply from {mailbox}, \d+m ago\n  \| {re.escape(expected)}\n\n"
        assert wait_until(
            lambda: bool(re.fullmatch(pattern, run_command(*arguments).stdout)), TIMEOUT_SECONDS
        )
        assert proxy.connection_count > connection_count
        assert re.fullmatch(pattern, run_command(*arguments, "--from", mailbox).stdout)
