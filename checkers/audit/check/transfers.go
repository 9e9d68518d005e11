package check

import (
	"cmp"
	"slices"

	"meridian/checkers/audit/record"
)

const promptly = 1_000_000 // Nanoseconds.

// A story is all that the record holds on one identity.
type story struct {
	tries, lookups, fed []*record.Event
	commit              *record.Event // From the closing journal.
	outcome             *record.Event
	original            *original // If it is a hold, or has refunds.
	held                amounts   // How much more its commit holds of each wallet.
}

func (c *checker) story(identity record.Identity) *story {
	if c.stories[identity] == nil {
		c.stories[identity] = new(story)
	}
	return c.stories[identity]
}

func content(e *record.Event) *record.Transfer { return cmp.Or(e.Found, e.Transfer) }

func (c *checker) transfers(requests []*record.Event) {
	for _, e := range requests {
		switch e.Op {
		case record.OpTransfer:
			s := c.story(e.Transfer.Identity)
			s.tries = append(s.tries, e)
		case record.OpLookup:
			s := c.story(e.Transfer.Identity)
			s.lookups = append(s.lookups, e)
		}
	}
	for _, s := range c.stories {
		c.identity(s)
	}
}

func (c *checker) identity(s *story) {
	answers := slices.Concat(s.tries, s.lookups)
	var told *record.Event // The first answer to give the outcome.
	for _, e := range answers {
		if e.Result.IsOutcome() && (told == nil || e.End < told.End) {
			told = e
		}
	}
	answers = append(answers, s.fed...)
	outcome := cmp.Or(s.commit, told, cmp.Or(s.fed...))
	s.outcome = outcome
	for _, e := range s.lookups {
		if e.Result == record.Nothing {
			c.require(FinalNo, e.TS != 0 && (s.commit == nil || e.TS < s.commit.TS), e, s.commit)
		}
		if told != nil && told.End < e.Start && !e.Result.HadNoEffect() && e.Result != record.Unknown {
			c.require(Lookups, e.Result.IsOutcome(), e, told)
			if e.Start-told.End < promptly {
				c.reached["lookups answered that began within 1 ms of the telling"]++
			}
		}
	}
	for _, e := range answers {
		switch e.Result {
		case record.Confirmed, record.Declined:
			if e.Result == record.Confirmed {
				c.require(Durable, s.commit != nil && s.commit.TS == e.TS, e, s.commit)
			}
			same := e.Result == outcome.Result && e.TS == outcome.TS && e.Wallet == outcome.Wallet && e.Detail == outcome.Detail
			c.require(Once, same && content(e).Same(content(outcome)), e, outcome)
		case record.Conflict:
			if c.require(Conflicts, outcome != nil && !e.Transfer.Same(content(outcome)), e, outcome) {
				c.require(NotLate, outcome.TS < c.truth.latest(e.End), e, outcome)
			}
		}
	}
	if outcome != nil {
		c.outcome(s, outcome)
	}
}

func (c *checker) outcome(s *story, outcome *record.Event) {
	// Only tries that may have had an effect can account for the outcome.
	t := content(outcome)
	var causes []*record.Event
	for _, e := range s.tries {
		if e.Transfer.Same(t) && !e.Result.HadNoEffect() && e.Expect != "DEBIT_DENIED" && e.Expect != "denied" {
			causes = append(causes, e)
		}
	}
	if !c.require(Asked, len(causes) > 0, outcome, s.tries) {
		return
	}
	first := slices.MinFunc(causes, func(a, b *record.Event) int { return cmp.Compare(a.Start, b.Start) })
	c.require(NotEarly, c.truth.earliest(first.Start) <= outcome.TS, outcome, s.tries)
	seen := slices.MinFunc(causes, func(a, b *record.Event) int { return cmp.Compare(a.Seen, b.Seen) }).Seen
	c.require(Ordered, max(seen, c.confirmed.before(first.Start)) < outcome.TS, outcome, s.tries)
	if len(causes) == 1 && first.Result.IsOutcome() {
		c.require(Honest, !c.whileUncertain(first), first, nil)
	}
	c.minority(s, first)
	c.closeCalls(outcome)
	if outcome.Result == record.Declined && c.hasOriginal(outcome) {
		c.justified(outcome)
	}
}

func (c *checker) justified(decline *record.Event) {
	obstacles := c.obstacles(content(decline), decline.TS)
	c.require(Justified, slices.ContainsFunc(obstacles, func(o obstacle) bool {
		return o.Reason == decline.Detail && (o.Wallet == 0 || o.Wallet == decline.Wallet)
	}), decline, obstacles)
}
