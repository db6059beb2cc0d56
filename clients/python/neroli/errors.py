"""The exceptions of the client."""


class NeroliError(Exception):
    """The base class of both errors."""


class RequestError(NeroliError):
    """The cluster has refused the request. `status` and `code` are those of its reply."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.status} {self.code})"


class UnavailableError(NeroliError):
    """No node gave a definite answer in time, so the request may or may not have been applied.

    After a submission, `idempotency_key` is the key with which to repeat it.
    """

    idempotency_key: str | None = None
