# The Python client hung at a program's end and after forks

**Who found it.** An independent test of the clients, on real processes.

| how it showed | cause | fix |
|---|---|---|
| A transfer hung for good once the main thread had returned, if nodes had host names. | asyncio's pool for name lookups had ended. Its error killed the task that held the items. | The client then looks the name up itself. Any error in connecting is a failed try. |
| The same with an eager task factory, if connecting failed at once. | The task removed itself from a table before it was put there. | A task that is done counts as absent. |
| A worker with the process id of an ancestor that had ended hung on every call. | Loops and sessions went by that id. | They also count forks (`_process.py`). |
| A child that read an inherited iterator broke its parent's listing. | It wrote to the shared socket. | It is `Refused`, and touches nothing. |
| An idle worker never heard of new nodes, and could never pay again. | It had no loop until its first call. | None: see below. |

**The tests** are in `clients/python/tests/test_processes.py`. The other three clients cannot be used across a fork.

**The cost.** At a program's end a lookup blocks the client's loop.

**A fix that was undone.** A timer started the worker's loop a second after the fork. An independent test closed the worker's descriptors later than that, and every call then hung for good.
Nothing tells a library when a child has finished closing descriptors. So a worker follows the nodes only from its first call, as `test_known_bug_an_idle_worker…` shows. It now [begins with what its parent has heard](old-addresses.md).
