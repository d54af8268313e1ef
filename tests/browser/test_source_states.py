"""What the source's page says after discards, reloads, restarts and a sleep of the computer."""

import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import BrowserContext, Dialog, Page, expect

from ..conftest import BINARY, TIMEOUT_SECONDS, Devnet, StartServer, run_until_ready
from ..promise_check.network import wait_until
from .socks_proxy import run_proxy
from .source_page import (
    LONG_INTERVAL,
    bind_closed_proxy,
    enter_passphrase,
    fill_form,
    record_passphrase,
    run_source_until_killed,
    send_from_page,
    set_fake_time,
    start_idle_source,
    start_source,
    submit_tip,
    write_proxy_config,
)
from .test_conversation import request_api


def edit_only_entry(outbox: Path, edit_entry: Callable[[dict[str, Any]], None]) -> None:
    """Rewrites the entry in format 3, which has no checksum."""
    (path,) = outbox.glob("*.json")
    entry = json.loads(path.read_text()) | {"format_version": 3}
    del entry["checksum"]
    edit_entry(entry)
    path.write_text(json.dumps(entry))


def hold_requests(page: Page, method: str) -> None:
    """Withholds the responses to requests for api/tips until `releaseRequests()` is called."""
    page.evaluate(
        """method => {
            const fetchNow = window.fetch;
            const { promise, resolve } = Promise.withResolvers();
            window.releaseRequests = resolve;
            window.fetch = async (url, options) => {
                const response = await fetchNow(url, options);
                if (url !== "api/tips" || options.method !== method) return response;
                // The request's timeout would abort the original body.
                const copy = new Response(await response.text(), response);
                window.isHolding = true;
                return promise.then(() => copy);
            };
        }""",
        method,
    )


def test_discard_of_a_long_tip_says_what_has_left(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-3400", "a" * 16_000)
    with run_until_ready(
        "source", "serve", "--config", devnet.config, "--outbox", tmp_path, "--cover-interval=0.3"
    ):
        expect(page.locator("#tips p")).to_contain_text("earlier parts are saved")
    # No part may be pending, so that the page offers Discard.
    subprocess.run([BINARY, "source", "resume", "--config", devnet.config, "--outbox", tmp_path])
    start_idle_source(start_server, devnet.config, tmp_path)
    page.get_by_role("button", name="Discard").click()
    expect(page.locator("#discard-result")).to_contain_text("parts, which had already left")
    expect(page.locator("#passphrases li")).to_have_count(7)


def test_discard_removes_the_passphrase_of_its_tip(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    titles = page.locator("#passphrases h2")
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        for text in ("first", "second", "third"):
            send_from_page(page, "newsroom-6", text)
        page.get_by_role("button", name="Discard").last.click()
        expect(titles).to_have_count(2)
        expect(titles).to_contain_text(["(tip 3)", "(tip 2)"])
    start_idle_source(start_server, devnet.config, tmp_path)
    expect(page.locator("#tips strong").first).to_contain_text("from an earlier run")
    page.get_by_role("button", name="Discard").last.click()
    expect(titles).to_have_count(1)
    expect(titles).to_contain_text(["(tip 3)"])


def test_refused_copy_leaves_the_form_when_its_original_is_saved(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-3401", "One tip.")
        submit_tip(page, "newsroom-3401", "One tip.")
        expect(page.get_by_role("alert")).to_contain_text("already waiting, as tip 1")
    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("")
    expect(page.locator("#form-notice")).to_contain_text("saved as tip 1")
    expect(page.locator("#form-error")).to_be_hidden()


def test_passphrase_survives_a_reload_until_it_is_written_down(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page = context.new_page()
    url = start_idle_source(start_server, devnet.config, tmp_path)
    page.goto(url)
    fill_form(page, "newsroom-6", "A tip.")
    hold_requests(page, "POST")
    page.get_by_role("button", name="Send tip").click()
    expect(page.locator("#tips .badge")).to_have_text("Waiting")
    page.get_by_label("Your tip", exact=True).press("x")
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("A tip.")
    page.close()

    page = context.new_page()
    page.goto(url)
    record_passphrase(page)
    assert wait_until(lambda: request_api(url, "tips")["new_passphrases"] == [], TIMEOUT_SECONDS)


def test_incomplete_character_is_named(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    fill_form(page, "newsroom-6", "text")
    page.locator("#text").evaluate("input => { input.value += String.fromCharCode(0xd83d) }")
    page.get_by_role("button", name="Send tip").click()
    expect(page.get_by_role("alert")).to_contain_text("character is incomplete")


def test_second_copy_of_the_program_reports_and_then_sends_the_first_ones_tip(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    first_page = context.new_page()
    with run_source_until_killed(first_page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(first_page, "newsroom-3402", "A tip.")
        page = context.new_page()
        page.goto(start_source(start_server, devnet.config, tmp_path, "--no-cover"))
        expect(page.locator("#network-notice")).to_contain_text("Another copy")
    expect(page.locator("#tips .badge")).to_have_text("Saved")


def test_refused_slots_are_shown_for_cover_and_for_waiting_tips(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with bind_closed_proxy(devnet, tmp_path) as config:
        page.goto(start_source(start_server, config, tmp_path / "outbox", "--cover-interval=0.5"))
        send_from_page(page, "newsroom-6", "A tip.")
        expect(page.locator("#cover-badge")).to_have_text("Cover traffic interrupted")
        expect(page.locator("#tips p")).to_contain_text("when the problem above is over")


def test_conversation_is_searched_again_after_a_sleep(
    page: Page,
    devnet: Devnet,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    summary, clock_path = page.locator("#replies-summary"), tmp_path / "clock"
    clock_path.write_text("+0")
    with monkeypatch.context() as environment, run_proxy() as proxy:
        # As in a sleep, the system clock jumps and the monotonic one does not.
        set_fake_time(environment, "")
        environment.delenv("FAKETIME")
        environment.setenv("FAKETIME_TIMESTAMP_FILE", str(clock_path))
        environment.setenv("FAKETIME_NO_CACHE", "1")
        environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        config = write_proxy_config(devnet, tmp_path, proxy.socket)
        with run_source_until_killed(page, "--config", config):
            send_from_page(page, "newsroom-6", "A tip.")
            enter_passphrase(page, record_passphrase(page))
            expect(summary).to_contain_text("No answer yet")
            proxy.max_sent_length = 0
            (tmp_path / "next-clock").write_text("+30m")
            (tmp_path / "next-clock").replace(clock_path)
            expect(summary).to_contain_text("one for you may be missing")


def test_conversation_is_searched_again_after_a_restart_that_the_page_did_not_see(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    summary = page.locator("#replies-summary")
    with run_proxy() as proxy:
        config = write_proxy_config(devnet, tmp_path, proxy.socket)
        with run_source_until_killed(page, "--config", config):
            send_from_page(page, "newsroom-6", "A tip.")
            enter_passphrase(page, record_passphrase(page))
            expect(summary).to_contain_text("No answer yet")
            hold_requests(page, "GET")
            assert wait_until(lambda: page.evaluate("window.isHolding === true"), TIMEOUT_SECONDS)
        # The result of the next run's first round differs, and its number does not.
        proxy.max_sent_length = 0
        start_server("source", "serve", "--config", config, "--cover-interval", LONG_INTERVAL)
        page.evaluate("releaseRequests()")
        expect(summary).to_contain_text("one for you may be missing")


def test_failed_long_tip_is_shown_as_partly_sent(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-6", "a" * 5000)
    # The tip is then for a key that no mailbox has any more.
    edit_only_entry(
        tmp_path, lambda entry: entry["sealed"].update(candidates=[], saved_part_count=1)
    )
    start_idle_source(start_server, devnet.config, tmp_path)
    expect(page.locator("#tips .badge")).to_have_text("Partly sent")
    expect(page.locator("#tips p")).to_contain_text("gets the first 1 of its 4 parts")


def test_copy_of_another_programs_tip_is_not_sent_by_a_later_click(
    context: BrowserContext, devnet: Devnet, tmp_path: Path
) -> None:
    page, other_page = context.new_page(), context.new_page()
    arguments: list[str | Path] = ["--config", devnet.config, "--outbox", tmp_path]
    with run_source_until_killed(other_page, *arguments):
        send_from_page(other_page, "newsroom-6", "A tip.")
        page.bring_to_front()
        with run_source_until_killed(page, *arguments):
            submit_tip(page, "newsroom-6", "A tip.")
            expect(page.get_by_role("alert")).to_contain_text("No second copy was sent")
    # The notice moves the button, so a click before it could miss.
    expect(page.locator("#network-notice")).to_contain_text("has stopped")
    # No program is asked, so a restart does not matter.
    page.get_by_role("button", name="Send tip").click()
    expect(page.get_by_role("alert")).to_contain_text("another run of the program may deliver")


def test_passphrase_in_a_text_without_spaces_or_in_a_list_is_refused(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    send_from_page(page, "newsroom-6", "A tip.")
    words = record_passphrase(page).split()
    for text in (f"我的口令是{' '.join(words)}请回复", f"{', '.join(words[:6])} and {words[6]}"):
        submit_tip(page, "newsroom-6", text)
        expect(page.get_by_role("alert")).to_contain_text("contains a passphrase")
        expect(page.get_by_label("Your tip", exact=True)).to_have_value(text)
    expect(page.locator("#tips li")).to_have_count(1)


def test_discard_of_an_unconfirmed_tip_that_was_queued_again_says_that_it_may_have_arrived(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path):
        send_from_page(page, "newsroom-6", "A tip.")
    # A packet of a cascade that the directory lacks cannot be settled.
    packet = {"cascade": 9, "epoch": 1, "bytes": "ab"}
    edit_only_entry(tmp_path, lambda entry: entry.update(packet=packet, directory_version=1))
    subprocess.run([BINARY, "source", "resume", "--config", devnet.config, "--outbox", tmp_path])
    start_idle_source(start_server, devnet.config, tmp_path)
    page.get_by_role("button", name="Send again").click()
    expect(page.locator("#tips .badge")).to_have_text("Waiting")
    page.get_by_role("button", name="Discard").click()
    expect(page.locator("#discard-result")).to_contain_text("may have arrived")
    expect(page.locator("#passphrases li")).to_have_count(7)


def test_waiting_tips_show_when_they_and_their_last_parts_leave(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    send_from_page(page, "newsroom-6", "a" * 3000)
    send_from_page(page, "newsroom-6", "A tip.")
    # The slots of this run are about a year apart.
    first_text, second_text = page.locator("#tips p").last, page.locator("#tips p").first
    expect(first_text).to_contain_text(re.compile(r"The last part leaves in about [\d,]+ days"))
    pattern = r"It leaves in about (\d+) days"
    expect(second_text).to_contain_text(re.compile(pattern))
    assert int(re.findall(pattern, second_text.inner_text())[0]) >= int(LONG_INTERVAL) // 86_400


def test_follow_up_to_another_newsroom_needs_a_confirmation(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    send_from_page(page, "newsroom-6", "A tip.")
    passphrase = record_passphrase(page)
    enter_passphrase(page, passphrase)
    expect(page.get_by_text("cannot tell which one has your earlier tips")).to_be_visible()
    page.get_by_role("button", name="Hide answers").click()
    page.evaluate(
        """() => {
            const fetchNow = window.fetch;
            const reply = { mailbox: "newsroom-6", text: "Which page?", age_seconds: 60 };
            window.fetch = async (url, options) => {
                const response = await fetchNow(url, options);
                if (url !== "api/replies") return response;
                const replies = [{ ...reply, is_signer_current: true }];
                return Response.json({ ...(await response.json()), replies });
            };
        }"""
    )
    enter_passphrase(page, passphrase)
    expect(page.get_by_role("combobox")).to_have_value("newsroom-6")
    expect(page.locator("#unknown-newsroom")).to_be_hidden()
    page.get_by_role("combobox").fill("newsroom-3999")
    page.get_by_label("Your follow-up").fill("Page 14.")
    expect(page.locator("#other-newsroom")).to_contain_text("answers are from newsroom-6")
    messages: list[str] = []

    def decline_dialog(dialog: Dialog) -> None:
        messages.append(dialog.message)
        dialog.dismiss()

    page.once("dialog", decline_dialog)
    page.get_by_role("button", name="Send follow-up").click()
    assert len(messages) == 1 and "goes to newsroom-3999" in messages[0]
    expect(page.get_by_label("Your follow-up")).to_have_value("Page 14.")
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Send follow-up").click()
    expect(page.locator("#tips strong")).to_contain_text(["newsroom-3999", "newsroom-6"])
