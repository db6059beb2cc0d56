"""A client for the HTTP API of a neroli cluster."""

from .client import Client
from .errors import NeroliError, RequestError, UnavailableError
from .replies import Deletion, Job, Move, Result

__all__ = [
    "Client",
    "Deletion",
    "Job",
    "Move",
    "NeroliError",
    "RequestError",
    "Result",
    "UnavailableError",
]
