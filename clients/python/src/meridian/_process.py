"""Tells a forked process from its ancestors, whose sockets it has but must not use."""

import mmap
import os
import struct
import zlib

from meridian._errors import Refused
from meridian.v1 import ledger_pb2 as ledger

Process = tuple[int, int]
"""Its id, which an ancestor that has ended may have had too, and the forks that led to it."""

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> Process:
    return os.getpid(), _forks


def check_not_inherited(maker: Process) -> None:
    if maker != this_process():
        raise Refused("this answer was begun before a fork; ask again in this process")


class SharedMembers:
    """The newest list of members that this process has heard, for those that it has forked.

    It is anonymous memory, so a worker may close all its descriptors. Only its maker writes it.
    """

    _HEAD = struct.Struct("II")
    """The length and the checksum, which tells a reader that a write is under way."""
    _BYTES = _HEAD.size + (4 << 20)
    """The longest message. Only the pages that are written take memory."""

    def __init__(self) -> None:
        self._maker, self._memory = this_process(), mmap.mmap(-1, self._BYTES)

    def write(self, members: ledger.Members) -> None:
        text = members.SerializeToString()
        whole = self._HEAD.pack(len(text), zlib.crc32(text)) + text
        if self._maker == this_process() and len(whole) <= self._BYTES:
            self._memory[: len(whole)] = whole

    def read(self) -> ledger.Members | None:
        length, checksum = self._HEAD.unpack_from(self._memory)
        text = self._memory[self._HEAD.size : self._HEAD.size + length]
        return ledger.Members.FromString(text) if text and zlib.crc32(text) == checksum else None
