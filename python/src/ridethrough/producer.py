"""Sends the records of a job."""

import warnings
from dataclasses import dataclass
from typing import Any

import pyarrow

from ridethrough.batches import BatchSender, convert_frame, encode_batches
from ridethrough.ordering import sort_indexes
from ridethrough.transport import RidethroughError


@dataclass(frozen=True)
class Rejection:
    """`index` is the row's position in its frame, and `reason` is late, future or invalid.

    If `unconfirmed` is true, an earlier attempt at the row's request may have counted it.
    """

    index: int
    reason: str
    message: str
    unconfirmed: bool = False


class RejectedRowsError(RidethroughError):
    """The listed rows of a frame are not acknowledged, and all others are."""

    def __init__(self, accepted_count: int, rejections: list[Rejection]) -> None:
        super().__init__(
            f"{len(rejections)} rows were rejected, and the other {accepted_count} are"
            f" acknowledged, so do not send the frame again; the first is {rejections[0]}",
            422,
        )
        self.accepted_count = accepted_count
        self.rejections = rejections


class Producer:
    """Sends frames in order, one request at a time. Create it with `Client.create_producer`."""

    def __init__(self, sender: BatchSender, event_time: str) -> None:
        self._sender = sender
        self._event_time = event_time
        self._is_usable = True

    def send_frame(self, frame: Any) -> int:
        """Returns the number of rows once all are acknowledged, or raises RejectedRowsError.

        After any other error, a part of the frame may be counted, and the producer is unusable.
        """
        if not self._is_usable:
            raise RidethroughError("the producer is closed, or an earlier frame has failed")
        table = convert_frame(frame)
        if self._event_time not in table.column_names:
            raise ValueError(f"event_time={self._event_time} is not in {table.column_names}")
        row_indexes = self._sort_rows(table)
        accepted_count = 0
        rejections = []
        self._is_usable = False
        for first_index, body in encode_batches(table.take(row_indexes)):
            try:
                reply = self._sender.send_batch(["records"], body)
            except RidethroughError as error:
                message = f"{error}; the frame's earliest {accepted_count} rows are acknowledged"
                raise RidethroughError(message, error.status) from error
            accepted_count += reply["accepted"]
            for entry in reply.get("rejected", []):
                index = row_indexes[first_index + entry["index"]].as_py()
                rejections.append(
                    Rejection(
                        index, entry["reason"], entry["message"], bool(entry.get("unconfirmed"))
                    )
                )
            for warning in reply.get("warnings", []):
                warnings.warn(warning, stacklevel=2)
        self._is_usable = True
        if rejections:
            raise RejectedRowsError(accepted_count, sorted(rejections, key=lambda row: row.index))
        return accepted_count

    def _sort_rows(self, table: pyarrow.Table) -> pyarrow.Array:
        """In another order, a batch could close the windows of the next."""
        try:
            return sort_indexes(table.column(self._event_time), self._sender.timestamp_format)
        except ValueError as error:
            if any(first_index > 0 for first_index, _ in encode_batches(table)):
                raise ValueError(
                    f"the frame cannot be sorted by event_time={self._event_time}, and nothing was"
                    f" sent: {error}; convert that column to timestamps"
                ) from error
            return pyarrow.array(range(table.num_rows), pyarrow.int64())

    def close(self) -> None:
        """Stops holding windows open. After a failure, `source.producer_timeout` does that."""
        if self._is_usable:
            self._is_usable = False
            self._sender.delete_producer()

    def __enter__(self) -> "Producer":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
