"""Tells a forked process from its ancestors, whose sockets it has but must not use."""

import os

from meridian._errors import Refused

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
