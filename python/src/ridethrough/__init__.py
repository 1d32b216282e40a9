"""Sends data frames to a Ridethrough cluster. docs/python.md describes its use."""

from ridethrough.client import Client
from ridethrough.producer import Producer, RejectedRowsError, Rejection
from ridethrough.transport import RidethroughError

__all__ = ["Client", "Producer", "RejectedRowsError", "Rejection", "RidethroughError"]
