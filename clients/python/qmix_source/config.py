"""The client configuration, the mirror and the directory cache."""

import contextlib
import dataclasses
import http.client
import os
import tempfile
import tomllib
import urllib.parse
import warnings
from pathlib import Path

from .directory import MAX_DIRECTORY_BYTES, Authorities, Directory, decode_directory

DOWNLOAD_TIMEOUT_SECONDS = 30
CONNECTION_TYPES = {"http": http.client.HTTPConnection, "https": http.client.HTTPSConnection}


def load_directory(config_path: Path) -> Directory:
    """Returns the newer of the cached directory and the one that config_path names."""
    config = tomllib.loads(config_path.read_text(encoding="utf-8-sig"))
    if "proxy" in config:
        raise ValueError(f"{config_path} sets a proxy, which this client does not support")
    try:
        location, table = config["directory"], config["authorities"]
        keys = frozenset(bytes.fromhex(key) for key in table["keys"])
        pinned = Authorities(bytes.fromhex(table["network"]), keys, table["threshold"])
    except KeyError as error:
        raise ValueError(f"{config_path} lacks the key {error}") from error
    cache_path = config_path.parent / config.get("cache", config_path.with_suffix(".cache").name)
    cached = read_cache(cache_path, pinned)
    try:
        return import_directory(fetch_file(location, config_path.parent), pinned, cache_path)
    except (OSError, ValueError, http.client.HTTPException) as error:
        if cached is None:
            raise ValueError(f"{location}: {error}") from error
        warnings.warn(f"using directory version {cached.version}: {error}", stacklevel=2)
        return cached


def fetch_file(location: str, base_path: Path) -> bytes:
    """Does not follow redirects, with which a mirror could identify a client."""
    url = urllib.parse.urlsplit(location)
    if url.scheme not in CONNECTION_TYPES:
        with (base_path / location).open("rb") as file:
            return file.read(MAX_DIRECTORY_BYTES)
    connection = CONNECTION_TYPES[url.scheme](url.netloc, timeout=DOWNLOAD_TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request("GET", urllib.parse.urlunsplit(("", "", url.path, url.query, "")))
        response: http.client.HTTPResponse = connection.getresponse()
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
