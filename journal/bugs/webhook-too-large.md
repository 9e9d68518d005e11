# A webhook got a request of over 100 kB, for ever

**Who found it.** An outside check of 0.5.0.

**How it showed.** A hold with 1,000 long legs was answered 413 and blocked all later events. A receiver with a lower limit, or a slow one, got the same request again and again.

**The cause.** One event was sent whatever its size, and a request never shrank.

**The fix.** Such an event goes in pieces of 200 wallets. Receivers skip cursors that they have seen, so each piece has its own, and only the last is a place. A request that gets 413 or times out twice is halved.

**The tests.** In `checkers/integrations/test_webhook.py`: `test_an_event_too_large_for_a_request…` and `test_requests_shrink…`.

**The cost.** A receiver that took such events whole now gets pieces.
