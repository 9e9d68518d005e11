# A clock that started during a DNS outage never reached an IPv6 source

**Who found it.** An independent test of masters that follow real sources.

**How it showed.** A master started while its source's name did not resolve, and stayed without the time after it did.

**The cause.** The clock chose its socket by the addresses that it knew at its start, and so took IPv4.

**The fix.** It opens another when a new address needs one. That costs nothing.

**The test** is `a_source_whose_name_comes_to_have_an_ipv6_address_is_asked_there` in `timekeeper/src/clock/sync.rs`.
