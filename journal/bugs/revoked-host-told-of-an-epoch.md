# A revoked host could tell the masters of an epoch that does not exist

**Who found it.** The project's own reading, for 0.5.0.

**How it showed.** With only a revoked node's time keys, `tell_masters` announced a write-off, and the masters kept it. Nodes that ask them would then wait for a file that nobody has.

**The cause.** A master raised its counts for any asker with a key, and a revocation does not end a time key.

**The fix.** A master knows the ids of the revoked nodes' keys from its cluster file. It still answers them, since a restored host must learn that its file is old, but raises no count. To take only signed epochs would have put certificates into a datagram of 48 bytes.

**The test.** `a_revoked_host_tells_the_masters_of_no_epoch`.

**The cost.** None.

## Separate masters

They know only the file on their own host, so they went on believing it. Now the command that revokes tells them, and so does a write-off that lifts a revocation. They keep that on disk, and take it only under the operator's time key.

| option | why not |
|---|---|
| The nodes tell them. | A revoked node could revoke the others first, and so take the fence away. |
| The master keeps a count for each asker, and each node leaves the revoked out. | The master goes by some counts itself, such as the retired regions. |
| The master fetches the signed file. | Its host has no certificate, and trusts no authority. |

**The test.** `a_revoked_host_tells_separate_masters_of_no_epoch_and_revokes_nobody`.

**What is left.** A master that misses the command, or loses its disk, believes the host until it gets the file or the command is repeated. So do all if the command has no `ntp.key`. It names those that it could not tell.
By a tester's reading, one that misses the lifting of a revocation disbelieves that survivor until the next `cert revoke` of any node, even with the new file. It still tells it the time and the counts.
