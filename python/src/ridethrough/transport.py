"""Requests that are repeated across the gateways until one gives a definite response."""

import http.client
import ipaddress
import json
import ssl
import time
from collections.abc import Mapping, Sequence
from typing import Any
from urllib.parse import quote, urlsplit

RETRY_DELAY_SECONDS = 0.2
MAX_RETRY_DELAY_SECONDS = 60

# TCP retransmits ever more rarely, so a longer attempt to connect would miss the end of an outage.
MAX_CONNECT_TIMEOUT_SECONDS = 4


class RidethroughError(Exception):
    """A request has failed. If `status` is None, it had no definite response and may be stored."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


def format_path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)


class Transport:
    """Keeps one connection to each gateway. It follows no redirect, and uses no proxy."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | None,
        request_timeout_seconds: float,
        retry_timeout_seconds: float,
    ) -> None:
        if not urls:
            raise ValueError("urls must name at least one gateway")
        self._gateways = [
            _create_gateway(url, token is not None, ca_file, request_timeout_seconds)
            for url in urls
        ]
        self._headers = {} if token is None else {"Authorization": "Bearer " + _check_token(token)}
        self._retry_timeout_seconds = retry_timeout_seconds
        self._min_timeout_seconds = request_timeout_seconds
        self._timeout_seconds = request_timeout_seconds
        self._gateway_index = 0

    def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes | None = None
    ) -> Any:
        """Returns the JSON of a 2xx or 422 response. The request must be idempotent."""
        deadline_seconds = time.monotonic() + self._retry_timeout_seconds
        has_unknown_attempt = False
        while True:
            connection, path_prefix = self._gateways[self._gateway_index]
            delay_seconds = RETRY_DELAY_SECONDS
            start_seconds = time.monotonic()
            timeout_seconds = max(
                self._min_timeout_seconds,
                min(self._timeout_seconds, deadline_seconds - start_seconds),
            )
            try:
                self._open_connection(connection, timeout_seconds)
                connection.request(method, path_prefix + path, body, {**self._headers, **headers})
                response = connection.getresponse()
                content = response.read()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if isinstance(error, ssl.SSLCertVerificationError):
                    raise RidethroughError(f"host={connection.host}: {error}") from error
                has_unknown_attempt = True
                cause = f"{connection.host}:{connection.port}: {error!r}"
                if isinstance(error, TimeoutError):
                    # The timeout covers the upload, which a slow link needs longer for.
                    self._timeout_seconds = max(timeout_seconds, 2 * (connection.timeout or 0))
                    # Only a new connection shows whether another gateway is reachable.
                    self.close()
                elif isinstance(error, http.client.BadStatusLine) and connection.default_port == 80:
                    cause += "; if the gateway has credentials, its URL starts with https://"
            else:
                self._timeout_seconds = 2 * (time.monotonic() - start_seconds)
                if response.status < 300 or response.status == 422:
                    return json.loads(content) if content else None
                cause = f"status={response.status}: {_read_detail(content)}"
                if response.status == 429:
                    delay_seconds = _parse_retry_after(response.getheader("Retry-After", ""))
                elif response.status >= 500 or response.status == 408:
                    has_unknown_attempt = True
                else:
                    status = None if has_unknown_attempt and body else response.status
                    raise RidethroughError(f"{method} {path} failed with {cause}", status)
            if time.monotonic() + delay_seconds > deadline_seconds:
                raise RidethroughError(
                    f"{method} {path} did not succeed within retry_timeout_seconds="
                    f"{self._retry_timeout_seconds}; the last attempt ended with {cause}",
                    None if has_unknown_attempt else 429,
                )
            self._gateway_index = (self._gateway_index + 1) % len(self._gateways)
            time.sleep(delay_seconds)

    def close(self) -> None:
        for connection, _ in self._gateways:
            connection.close()

    def _open_connection(
        self, connection: http.client.HTTPConnection, timeout_seconds: float
    ) -> None:
        """Sets `connection.timeout` to the timeout that applies, also if it raises."""
        if connection.sock is None:
            max_seconds = max(self._min_timeout_seconds, MAX_CONNECT_TIMEOUT_SECONDS)
            connection.timeout = min(timeout_seconds, max_seconds)
            connection.connect()
        connection.timeout = timeout_seconds
        if connection.sock is not None:
            connection.sock.settimeout(timeout_seconds)


def _create_gateway(
    url: str, has_token: bool, ca_file: str | None, timeout_seconds: float
) -> tuple[http.client.HTTPConnection, str]:
    """Returns an unopened connection and the path before /v1."""
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError(f"url={url} must start with http:// or https:// and a host")
    path_prefix = parts.path.rstrip("/")
    if parts.scheme == "https":
        context = ssl.create_default_context(cafile=ca_file)
        return (
            http.client.HTTPSConnection(
                parts.hostname, parts.port, timeout=timeout_seconds, context=context
            ),
            path_prefix,
        )
    if has_token and not _is_loopback(parts.hostname):
        raise ValueError(f"url={url} would send the token unencrypted; use https")
    return http.client.HTTPConnection(parts.hostname, parts.port, timeout_seconds), path_prefix


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _check_token(token: str) -> str:
    """The error of http.client for an invalid header would repeat the token."""
    token = token.lstrip("\ufeff").strip()
    if not (token.isascii() and token.isprintable()):
        raise ValueError("token must be one line of ASCII text")
    return token


def _parse_retry_after(text: str) -> float:
    return min(int(text), MAX_RETRY_DELAY_SECONDS) if text.isdecimal() else RETRY_DELAY_SECONDS


def _read_detail(content: bytes) -> str:
    """A proxy's error is no problem document."""
    try:
        return str(json.loads(content)["detail"])
    except (ValueError, KeyError, TypeError):
        return repr(content[:200])
