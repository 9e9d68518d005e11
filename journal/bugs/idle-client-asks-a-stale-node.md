# An idle client kept asking a node that was cut off

**Who found it.** An independent test of the clients, by reading. Stand-in nodes then showed it in all four.

**How it showed.** An idle client asked one node for changes for as long as that answered. If it was cut off from its peers, the client missed every replacement, and could be left knowing no living node.

**The cause.** Any answer to `Routes` counted as news, although such a node says in it that it is sick.

**The fix.** After that answer the client asks another node the next time.

**The test** is `test_an_idle_client_does_not_keep_asking_a_sick_node_for_changes`, in the suite that all four share.

**The cost.** One more connection every 5 s, until it finds a node that is well.
