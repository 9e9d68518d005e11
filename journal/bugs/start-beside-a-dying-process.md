# A start just after a kill could not bind the fault port

**How it showed.** On an overloaded host, a script killed a node and started it again. Twice the new process ended with "cannot bind the fault port", and once the node stayed absent.

**The cause** was in the script. It took the old process for gone 200 ms after its command line had left `/proc`. That happens when the first thread ends, but the ports and the folder's lock are held until the last has.
In the first two cases the script had also put another data folder in place, so the lock was free, and the fault port is the first that a node binds. In the third it had not. That log is lost, but such a start ends with "the data folder is in use".

**How we know.** A node's other threads were starved of CPU before each kill. With the script's wait, 8 starts of 8 failed on the port after a change of folder, and 8 of 8 on the lock without one. After a wait for the process to be reaped, all 16 started.

**The product did not change.** It is right not to start beside a process that may still write. A supervisor waits for the process, and so does `Process::is_alive` in `fleet/src/process.rs`.
