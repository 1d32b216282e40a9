#!/usr/bin/env python3
"""Submits a job, sends records, and follows its results across gateways.

Usage: examples/http/client.py [GATEWAY_URL...]
It needs only the standard library of Python 3.10 or later.
"""

import decimal
import http.client
import itertools
import json
import pathlib
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

GATEWAY_URLS = sys.argv[1:] or ["http://127.0.0.1:8109", "http://127.0.0.1:8111"]
JOB_PATH = "/v1/jobs/page_views"
MAX_ATTEMPT_COUNT = 30
TIMEOUT_SECONDS = 30


def send_request(
    method: str, path: str, body: bytes | None = None, headers: dict[str, str] | None = None
) -> http.client.HTTPResponse:
    """Tries the gateways in turn. Raises HTTPError for a status that a retry would not change."""
    for gateway_url in itertools.islice(itertools.cycle(GATEWAY_URLS), MAX_ATTEMPT_COUNT):
        request = urllib.request.Request(gateway_url + path, body, headers or {}, method=method)
        try:
            response: http.client.HTTPResponse
            response = urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS)
            return response
        except OSError as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 429:
                raise
            time.sleep(0.5)
    raise ConnectionError(f"{method} {path} failed {MAX_ATTEMPT_COUNT} times")


def send_records(sequence: int, records: list[dict[str, Any]]) -> None:
    """The producer headers make a retry safe: the batch is counted once."""
    headers = {
        "Content-Type": "application/json",
        "Producer-Id": "python-example",
        "Producer-Sequence": str(sequence),
    }
    send_request("POST", f"{JOB_PATH}/records", json.dumps(records).encode(), headers).close()


def follow_results(query: str) -> Iterator[dict[str, Any]]:
    """Yields each version of each window, and resumes when a stream ends."""
    path = f"{JOB_PATH}/queries/{query}/results/stream?from=0"
    headers: dict[str, str] = {}
    while True:
        try:
            with send_request("GET", path, headers=headers) as stream:
                for line in stream:
                    field, _, value = line.decode().partition(": ")
                    if field == "id":
                        event_id = value.strip()
                    elif field == "data" and value.endswith("\n"):
                        headers["Last-Event-ID"] = event_id
                        yield json.loads(value, parse_float=decimal.Decimal)
        except (ConnectionResetError, TimeoutError, http.client.IncompleteRead):
            continue


def run_example() -> None:
    job_file = pathlib.Path(__file__).with_name("page-views.yaml").read_bytes()
    send_request("POST", "/v1/jobs", job_file, {"Content-Type": "application/yaml"}).close()
    try:
        send_records(
            0,
            [
                {"user_id": 1, "page": "/home", "ts": "2026-03-01T12:00:05Z"},
                {"user_id": 2, "page": "/home", "ts": "2026-03-01T12:00:20Z"},
                {"user_id": 1, "page": "/pricing", "ts": "2026-03-01T12:00:41Z"},
            ],
        )
        watermark = json.dumps({"timestamp": "2026-03-01T12:01:00Z"}).encode()
        send_request(
            "POST", f"{JOB_PATH}/watermark", watermark, {"Content-Type": "application/json"}
        ).close()
        for result in follow_results("views_per_minute"):
            for group in result["groups"]:
                print(result["window_start"], group["status"], group["key"], group["rows"])
            if result["status"] == "exact":
                break
    finally:
        send_request("DELETE", JOB_PATH).close()


if __name__ == "__main__":
    run_example()
