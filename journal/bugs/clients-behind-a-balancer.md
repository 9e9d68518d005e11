# Clients forgot the address that they were given

**Who found it.** An outside check of 0.5.0.

**How it showed.** Behind a balancer that was the only way in, no command worked, and Go paid once and was then refused.

**The cause.** The Rust client dropped its seeds once it had the cluster file. The others tried a seed only after two nodes of every region, and Go only after all nodes, with a wait that doubled each time.

**The fix.** Go, Java, Python and TypeScript go to a seed once two tries have failed. Rust's pipeline keeps one connection for each node, so its dialler makes that connection through a seed.
It does so only if none of up to eight nodes can be reached directly. A plain fallback would be simpler, but most seeds are just another name of one node, and each node that restarted would then be reached by a detour for good. Calls for one node in particular never use a seed.

**The tests.** `a_balancer_serves_if_no_node_of_any_region_can_be_reached`, on all five clients.

**The cost.** Where the nodes' addresses are silent, a command starts 250 ms later, and the other clients' requests may wait 900 ms.
