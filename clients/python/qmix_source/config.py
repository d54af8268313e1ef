"""The client configuration, the mirrors and the directory cache."""

import contextlib
import dataclasses
import http.client
import os
import random
import ssl
import tempfile
import tomllib
import urllib.parse
import warnings
from pathlib import Path

from .connection import HTTPConnection, HTTPSConnection
from .directory import MAX_DIRECTORY_BYTES, Authorities, Directory, decode_directory

DOWNLOAD_TIMEOUT_SECONDS = 30
CONFIG_KEYS = {"directory", "mirrors", "cache", "poll_seconds", "authorities"}
AUTHORITY_KEYS = {"network", "keys", "threshold"}


class DownloadError(ValueError):
    """No mirror serves a valid directory, and none is cached."""


def load_directory(config_path: Path, min_version: int = 0) -> Directory:
    """Returns the first valid directory from a mirror that has min_version, or else the newest."""
    config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    if "proxy" in config:
        raise ValueError(f"{config_path} sets a proxy, which this client does not support")
    try:
        locations, table = [config["directory"], *config.get("mirrors", [])], config["authorities"]
        keys = frozenset(bytes.fromhex(key) for key in table["keys"])
        pinned = Authorities(bytes.fromhex(table["network"]), keys, table["threshold"])
    except KeyError as error:
        raise ValueError(f"{config_path} lacks the key {error}") from error
    # A misspelled or misplaced `proxy` must not lead to direct connections.
    if unknown_keys := (config.keys() - CONFIG_KEYS) | (table.keys() - AUTHORITY_KEYS):
        raise ValueError(f"{config_path} has the unknown key {min(unknown_keys)!r}")
    cache_path = config_path.parent / config.get("cache", config_path.with_suffix(".cache").name)
    cached = read_cache(cache_path, pinned)
    errors, is_invalid = [], False
    rng = random.SystemRandom()
    for location in sorted(locations, key=lambda item: item.startswith("relay://") * rng.random()):
        try:
            cached = import_directory(fetch_file(location, config_path.parent), pinned, cache_path)
            if cached.version >= min_version:
                return cached
        except (OSError, ValueError, http.client.HTTPException) as error:
            errors.append(f"{location}: {error}")
            is_invalid |= "://" not in location
    if cached is None:
        raise (ValueError if is_invalid else DownloadError)(errors[0])
    if errors:
        warnings.warn(f"using directory version {cached.version}: {errors[0]}", stacklevel=2)
    return cached


def create_relay_connection(address: str, timeout_seconds: float) -> HTTPSConnection:
    """Accepts any certificate, since a relay's is self-signed."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return HTTPSConnection(address, timeout=timeout_seconds, context=context)


def fetch_file(location: str, base_path: Path) -> bytes:
    """Does not follow redirects, with which a mirror could identify a client."""
    url = urllib.parse.urlsplit(location)
    if url.scheme == "http":
        connection = HTTPConnection(url.netloc, timeout=DOWNLOAD_TIMEOUT_SECONDS)
    elif url.scheme == "https":
        connection = HTTPSConnection(url.netloc, timeout=DOWNLOAD_TIMEOUT_SECONDS)
    elif url.scheme == "relay":
        connection = create_relay_connection(url.netloc, DOWNLOAD_TIMEOUT_SECONDS)
        url = url._replace(path="/v1/directory")
    else:
        with (base_path / location).open("rb") as file:
            return file.read(MAX_DIRECTORY_BYTES)
    with contextlib.closing(connection):
        connection.request("GET", urllib.parse.urlunsplit(("", "", url.path, url.query, "")))
        response = connection.getresponse()
        if response.status != 200:
            raise ValueError(f"the mirror answered with HTTP status {response.status}")
        return response.read(MAX_DIRECTORY_BYTES)


def read_cache(cache_path: Path, pinned: Authorities) -> Directory | None:
    """Ignores a missing or invalid file."""
    with contextlib.suppress(OSError, ValueError):
        directory = decode_directory(cache_path.read_bytes(), pinned)
        return dataclasses.replace(directory, cache_path=cache_path)
    return None


def import_directory(data: bytes, pinned: Authorities, cache_path: Path | None) -> Directory:
    """Verifies data with the newest known authority keys, and caches it if it is newer."""
    cached = read_cache(cache_path, pinned) if cache_path else None
    directory = decode_directory(data, pinned)
    if cached:
        cached.check_successor(directory)
        if directory.version == cached.version:
            return cached
    if cache_path:
        try:
            with tempfile.NamedTemporaryFile(dir=cache_path.parent, delete=False) as file:
                file.write(data)
                file.flush()
                os.fsync(file)
            os.replace(file.name, cache_path)
        except OSError as error:
            warnings.warn(f"cannot write {cache_path}: {error}", stacklevel=2)
    return dataclasses.replace(directory, cache_path=cache_path)
