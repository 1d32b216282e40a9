"""The connection to a cluster."""

import json
import time
import warnings
from collections.abc import Sequence
from datetime import datetime, timezone
from typing import Any

from ridethrough.batches import BatchSender, convert_frame, encode_batches
from ridethrough.producer import Producer
from ridethrough.transport import RidethroughError, Transport, format_path

POLL_INTERVAL_SECONDS = 0.2


class Client:
    """Calls the gateways of one cluster. Neither it nor its producers are thread-safe.

    A frame is whatever `pyarrow.table` takes, such as a pandas or Polars frame or a dict of lists.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        request_timeout_seconds: float = 4,
        retry_timeout_seconds: float = 540,
    ) -> None:
        """A gateway recognizes a repeated batch for at least 10 minutes."""
        self._retry_timeout_seconds = retry_timeout_seconds
        self._transport = Transport(
            urls.split(",") if isinstance(urls, str) else urls,
            token,
            ca_file,
            request_timeout_seconds,
            retry_timeout_seconds,
        )

    def create_producer(self, job: str, *, event_time: str, name: str = "python") -> Producer:
        """Registers a producer, which holds the job's windows from then on.

        `event_time` names the job's column, and `name` starts the ID in the job's status.
        """
        sender = BatchSender(self._transport, job, name)
        sender.register_producer()
        return Producer(sender, event_time)

    def load_table(self, job: str, table: str, frame: Any) -> int:
        """Upserts the rows as one load, and returns their number. It is safe to repeat."""
        sender = BatchSender(self._transport, job, "table-load")
        path_segments = ["tables", table, "rows"]
        row_count = 0
        for _, body in encode_batches(convert_frame(frame)):
            try:
                reply = sender.send_batch(path_segments, body, "?part=more")
            except RidethroughError as error:
                message = f"{error}; the request started at the frame's index={row_count}"
                raise RidethroughError(message, error.status) from error
            row_count += reply["accepted"]
            for warning in reply.get("warnings", []):
                warnings.warn(warning, stacklevel=2)
        sender.send_batch(path_segments, b"", "?part=last")
        return row_count

    def close_windows(self, job: str, end_time: datetime) -> None:
        """Closes the windows that end by `end_time`, and returns once their results are exact."""
        if end_time.utcoffset() is None:
            raise ValueError(f"end_time={end_time} has no time zone")
        definition = self._transport.send_request("GET", format_path("jobs", job, "definition"), {})
        self._transport.send_request(
            "POST",
            format_path("jobs", job, "watermark"),
            {"Content-Type": "application/json", "Job-Id": definition["id"]},
            json.dumps({"timestamp": end_time.astimezone(timezone.utc).isoformat()}).encode(),
        )
        self._wait_until_exact(job, definition["id"])

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _wait_until_exact(self, job: str, job_id: str) -> None:
        def read_time(key: str) -> datetime:
            status = self._transport.send_request("GET", format_path("jobs", job), {})
            if status["id"] != job_id:
                raise RidethroughError(
                    f"job={job} was cancelled before its results were exact", 404
                )
            return datetime.fromisoformat((status[key] or "0001-01-01T00:00:00").rstrip("Z"))

        closed_until = read_time("closed_until")
        progress_seconds, previous_time = time.monotonic(), None
        while (exact_until := read_time("exact_until")) < closed_until:
            if exact_until != previous_time:
                progress_seconds, previous_time = time.monotonic(), exact_until
            elif time.monotonic() - progress_seconds > self._retry_timeout_seconds:
                raise RidethroughError(
                    f"the windows of job={job} are closed, but none has become exact for"
                    f" retry_timeout_seconds={self._retry_timeout_seconds}; see its status"
                )
            time.sleep(POLL_INTERVAL_SECONDS)
