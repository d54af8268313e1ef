"""The page of qmix source serve."""

import signal
import socket
from pathlib import Path

import pytest
from playwright.sync_api import BrowserContext, Page, expect

from ..conftest import TIMEOUT_SECONDS, Devnet, StartServer
from .source_page import (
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


def test_tip_typed_by_keyboard_reaches_the_inbox_page(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    text = '<img src=x onerror="alert(1)"> Prüfbericht №7\n=1+1'
    inbox = context.new_page()
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-3217")))
    page = context.new_page()
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "2"))
    expect(page.locator("#mailbox-hint")).to_contain_text("4,000 newsrooms")
    expect(page.get_by_text("Cover traffic on")).to_be_visible()

    for _ in range(3):
        page.keyboard.press("Tab")
    page.keyboard.type("321")
    expect(page.get_by_role("option")).to_have_count(14)
    page.keyboard.type("7")
    page.keyboard.press("ArrowDown")
    page.keyboard.press("Enter")
    page.keyboard.type(text)
    expect(page.locator("#byte-counter")).to_have_text(f"{len(text.encode())} of 16,384 bytes")
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")

    expect(page.locator("#tips strong")).to_have_text("Tip 1, to newsroom-3217")
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    expect(page.get_by_label("Your tip", exact=True)).to_be_empty()
    expect(page.locator("#cover-count")).not_to_have_text("0")
    inbox.bring_to_front()
    expect(inbox.get_by_text('<img src=x onerror="alert(1)"> Prüfbericht №7').first).to_be_visible()
    assert inbox.locator("img[src=x]").count() == 0


def test_invalid_form_keeps_the_text_on_a_narrow_screen(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.set_viewport_size({"width": 320, "height": 640})
    page.goto(start_idle_source(start_server, devnet.config, tmp_path))
    send_button, alert = page.get_by_role("button", name="Send tip"), page.get_by_role("alert")
    send_button.click()
    expect(alert).to_have_text("Choose a newsroom from the list.")
    fill_form(page, "newsroom-5", "")
    send_button.click()
    expect(alert).to_have_text("Write your tip first.")

    text_area = page.get_by_label("Your tip", exact=True)
    text_area.fill("€" * 5461 + "ab")
    expect(page.locator("#byte-counter")).to_have_text("16,385 of 16,384 bytes, 1 too many")
    send_button.click()
    expect(alert).to_contain_text("16,385 bytes and the limit is 16,384")
    expect(text_area).to_have_value("€" * 5461 + "ab")

    text_area.fill("€" * 5461 + "a")
    send_button.click()
    expect(page.locator("#tips .badge")).to_have_text("Waiting")
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    page.get_by_role("button", name="Discard").click()
    expect(page.locator("#tips li")).to_have_count(0)


def test_waiting_tips_are_sealed_and_survive_a_crash_with_the_tab_open(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    texts, badges = ["first text", "second text"], page.locator("#tips .badge")
    advice = page.locator("#closing-advice")
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path) as process:
        for text in [*texts, "discarded text"]:
            send_from_page(page, "newsroom-3218", text)
            expect(advice).to_contain_text("Keep this tab open")
            record_passphrase(page)
        expect(badges).to_have_text(["Waiting"] * 3)
        discard_button = page.get_by_role("button", name="Discard").first
        discard_button.click()
        expect(badges).to_have_count(2)
        # The second click of a double click reaches the next tip's button.
        discard_button.dispatch_event("click", {"detail": 2})
        expect(advice).to_contain_text("keep the program running")
        expect(badges).to_have_text(["Waiting"] * 2)
        process.send_signal(signal.SIGSTOP)
        expect(badges).to_have_text(["Unknown"] * 2)
        process.send_signal(signal.SIGCONT)
        expect(badges).to_have_text(["Waiting"] * 2)
    expect(badges).to_have_text(["Unknown"] * 2)
    expect(advice).to_contain_text("your tips stay encrypted on this computer")
    disk = b"".join(path.name.encode() + path.read_bytes() for path in tmp_path.iterdir())

    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    expect(badges).to_have_text(["Saved"] * 2)
    expect(advice).to_have_text(
        "You can close this tab. Nothing is being sent, so you can close the program."
    )
    tips = devnet.wait_for_tips("newsroom-3218", 2)
    assert sorted(body.decode() for _, body in tips) == texts
    for secret in (field for tip in tips for field in tip):
        assert secret not in disk and secret.hex().encode() not in disk
    assert b"newsroom-" not in disk


def test_restart_keeps_each_tips_name_and_refuses_a_second_copy(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    mailbox, titles = "newsroom-3220", page.locator("#tips strong")
    arguments: list[str | Path] = ["--config", devnet.config, "--outbox", tmp_path]
    with run_source_until_killed(page, *arguments):
        page.get_by_label("Let the newsroom answer me").uncheck()
        for number in range(1, 6):
            send_from_page(page, mailbox, f"text {number}")
        expect(titles).to_have_text([f"Tip {number}, to {mailbox}" for number in range(5, 0, -1)])
    with run_source_until_killed(page, *arguments):
        expect(titles).to_have_text([f"Tip {n}, from an earlier run" for n in range(5, 0, -1)])
        submit_tip(page, mailbox, "text 4")
        expect(page.get_by_role("alert")).to_contain_text("already waiting, as tip 4")
        page.locator("#tips li", has_text="Tip 2,").get_by_role("button", name="Discard").click()
        expect(titles).to_have_count(4)
    start_source(start_server, devnet.config, tmp_path, "--no-cover")
    bodies = sorted(body.decode() for _, body in devnet.wait_for_tips(mailbox, 4))
    assert bodies == ["text 1", "text 3", "text 4", "text 5"]


def test_tip_can_be_discarded_while_the_network_hangs(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_proxy:
        config, outbox = write_proxy_config(devnet, tmp_path, silent_proxy), tmp_path / "outbox"
        page.goto(start_source(start_server, config, outbox, "--no-cover"))
        submit_tip(page, "newsroom-6", "A regretted tip.")
        passphrase = record_passphrase(page)
        submit_tip(page, "newsroom-6", f"My words are {passphrase}.")
        expect(page.get_by_role("alert")).to_contain_text("contains a passphrase")
        # The first tip is in a health check, which fails after 40 s.
        assert page.locator("#tips .badge").text_content() in {"Waiting", "Refused"}
        page.get_by_role("button", name="Discard").click()
        expect(page.locator("#tips li")).to_have_count(0)
        expect(page.locator("#tips-error")).to_be_hidden()
        assert list(outbox.glob("*.json")) == []


def test_long_tip_arrives_as_one_tip(
    context: BrowserContext, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    # Several parts have equal text, and the limit of a part falls inside a character.
    text = "a" + "€" * 5460 + "end"
    inbox = context.new_page()
    inbox.goto(start_server("newsroom", "serve", *devnet.get_newsroom_arguments("newsroom-3219")))
    page = context.new_page()
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "0.2"))
    fill_form(page, "newsroom-3219", text)
    expect(page.locator("#long-tip-notice")).to_contain_text("9 parts")
    page.get_by_role("button", name="Send tip").click()
    expect(page.locator("#tips .badge")).to_have_text("Saved")
    inbox.bring_to_front()
    inbox.locator(".tip-row").click()
    expect(inbox.locator("#reader-text")).to_have_text(text)
    expect(inbox.locator(".tip-row")).to_have_count(1)


def test_list_is_complete_and_a_reload_asks_before_it_discards_a_draft(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    page.goto(start_source(start_server, devnet.config, tmp_path, "--no-cover"))
    fill_form(page, "newsroom-6", "A draft.")
    page.get_by_role("combobox").fill("")
    expect(page.locator("#mailbox-options li")).to_have_count(4000)
    with page.expect_event("dialog") as dialog:
        page.evaluate("setTimeout(() => location.reload())")
    dialog.value.dismiss()
    expect(page.get_by_label("Your tip", exact=True)).to_have_value("A draft.")


@pytest.mark.parametrize("offset", ["+5h", "-5h"])
def test_tip_is_saved_despite_a_wrong_clock(
    offset: str,
    page: Page,
    devnet: Devnet,
    start_server: StartServer,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    set_fake_time(monkeypatch, offset)
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    page.goto(start_source(start_server, devnet.config, tmp_path, "--cover-interval", "0.5"))
    submit_tip(page, "newsroom-3778", "A tip from another time zone.")
    expect(page.locator("#tips .badge")).to_have_text("Saved")


def test_refusal_is_explained(
    page: Page, devnet: Devnet, start_server: StartServer, tmp_path: Path
) -> None:
    with bind_closed_proxy(devnet, tmp_path) as config:
        page.goto(start_source(start_server, config, tmp_path / "outbox", "--no-cover"))
        expect(page.get_by_text("Cover traffic off")).to_be_visible()
        submit_tip(page, "newsroom-6", "A refused tip.")
        expect(page.locator("#tips .badge")).to_have_text("Refused")
        expect(page.locator("#tips p")).to_contain_text("Not sent")
        expect(page.locator("#tips p")).to_contain_text("SOCKS5 proxy")
        enter_passphrase(page, record_passphrase(page))
        expect(page.locator("#replies-summary")).to_contain_text("one for you may be missing")


def test_passphrase_is_checked_and_each_view_keeps_its_draft(
    page: Page, devnet: Devnet, tmp_path: Path
) -> None:
    with run_source_until_killed(page, "--config", devnet.config, "--outbox", tmp_path) as process:
        # Only the reply key makes this text too long for one packet.
        fill_form(page, "newsroom-6", "a" * 2048)
        expect(page.locator("#long-tip-notice")).to_contain_text("2 parts")
        page.get_by_label("Let the newsroom answer me").uncheck()
        expect(page.locator("#long-tip-notice")).to_be_hidden()
        send_from_page(page, "newsroom-6", "No answer, please.")
        expect(page.locator("#passphrases li")).to_have_count(0)

        page.get_by_label("Let the newsroom answer me").check()
        send_from_page(page, "newsroom-6", "A tip.")
        words = record_passphrase(page).split()
        submit_tip(page, "newsroom-6", "A tip.")
        expect(page.get_by_role("alert")).to_contain_text("the same tip is already waiting")

        enter_passphrase(page, " ".join([*words[:2], "voilet", *words[3:]]))
        expect(page.get_by_role("alert")).to_contain_text('word 3, "voilet"')
        enter_passphrase(page, "  ".join(words).upper())
        expect(page.locator("#replies-summary")).to_contain_text("No answer yet")
        expect(page.get_by_label("Your follow-up")).to_have_value("")
        page.get_by_role("button", name="Write a tip").click()
        expect(page.get_by_label("Your tip", exact=True)).to_have_value("A tip.")
        expect(page.locator("#closing-advice")).to_contain_text("discards the text")

        page.once("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Close the program").click()
        expect(page.locator("#tips .badge")).to_have_text(["Unknown"] * 2)
        assert process.wait(TIMEOUT_SECONDS) == 0
