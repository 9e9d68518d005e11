# For 8 s after a peer was late, every request took the slow way in

**Found by** tracing why a starved leader costs requests on real processes, where a killed one does not.

**How it showed.** Six nodes of one core carried `peak` at 350,000/s. A starved leader handed over within 2 s, but the p99 stayed at 1.1 to 1.9 s for 8 s. [The trace](../starved-nodes.md#on-the-release-build) has the rest.

**Cause.** A small request usually starts without being unpacked. A lane gave that up for all requests while any peer's delay was unbearable, and it remembers such a delay for 8 s. A dead node tells of no delay. So only a starved one made every front dearer, just when its successor had a backlog to work off.

**Fix.** A lane finds out once in a turn which groups' leaders are far behind, and unpacks only their requests.

**Test.** `requests_cost_no_more_once_a_starved_node_leads_nothing` counts `requests_unpacked`.

**Not shown.** That this was the whole of the 8 s. The host was too busy to measure the gain.

**Cost.** 16 bytes for each group in each lane.
