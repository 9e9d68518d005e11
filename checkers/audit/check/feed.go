package check

import (
	"cmp"
	"math"
	"slices"

	"meridian/checkers/audit/record"
)

// A feed is all that was sent to the consumers that share one number of partitions.
type feed struct {
	decided map[record.Identity]bool
	opened  map[uint64]bool
}

// readFeeds checks the order of each consumer's events. Their outcomes join the stories, and are
// judged there like any other answer.
func (c *checker) readFeeds(requests []*record.Event) map[uint32]feed {
	parts := slices.DeleteFunc(slices.Clone(requests), func(e *record.Event) bool { return e.Op != record.OpFeed })
	slices.SortFunc(parts, func(a, b *record.Event) int { return cmp.Compare(a.Count, b.Count) })
	feeds := map[uint32]feed{}
	consumers := map[[2]uint32]struct{ Place, Watermark int64 }{}
	kept := keptUpTo(parts)
	for i, part := range parts {
		f, isKnown := feeds[part.Partitions]
		if !isKnown {
			f = feed{map[record.Identity]bool{}, map[uint64]bool{}}
			feeds[part.Partitions] = f
		}
		consumer := [2]uint32{part.Partition, part.Partitions}
		last := consumers[consumer]
		if part.LostHistory() {
			last.Place, last.Watermark = part.TS, part.TS
		}
		for _, item := range part.Items {
			// Stands for the item in a violation's example.
			e := *cmp.Or(item.Decided, item.Opened, &record.Event{Op: record.OpFeed})
			e.Node, e.Start, e.End, e.Nanos = part.Node, part.Start, part.End, item.Place
			c.require(FeedOrder, last.Place <= item.Place, &e, last)
			if last.Place = item.Place; item.Decided == nil && item.Opened == nil {
				last.Watermark = item.Place
				continue
			}
			c.require(Watermarks, last.Watermark < item.Place, &e, last)
			if item.Decided != nil {
				c.require(FeedOrder, e.TS == item.Place || e.Result == record.Declined && e.TS < item.Place, &e, "its place")
				c.require(FeedOnce, !f.decided[e.Found.Identity], &e, "repeated")
				f.decided[e.Found.Identity] = item.Place <= kept[i]
				s := c.story(e.Found.Identity)
				if s.fed = append(s.fed, &e); s.commit != nil && e.Found.Operation != nil {
					c.require(Posts, slices.Equal(e.Posted, s.commit.Posted), &e, s.commit)
				}
			}
			for _, id := range e.Wallets {
				w := c.wallet(id)
				c.require(FeedOnce, !f.opened[id] && e.Terms == w.terms, &e, id)
				f.opened[id] = item.Place <= kept[i]
				w.seen(item.Place, &e)
				w.missed(item.Place-1, &e)
			}
		}
		consumers[consumer] = last
	}
	return feeds
}

// keptUpTo gives for each part the lowest time from which its consumer was later told to read again.
// The audit's write-offs lose nothing, so the events above that must come once more.
func keptUpTo(parts []*record.Event) []int64 {
	kept, lowest := make([]int64, len(parts)), map[[2]uint32]int64{}
	for i, part := range slices.Backward(parts) {
		consumer := [2]uint32{part.Partition, part.Partitions}
		if _, isKnown := lowest[consumer]; !isKnown {
			lowest[consumer] = math.MaxInt64
		}
		if part.LostHistory() {
			lowest[consumer] = min(lowest[consumer], part.TS)
		}
		kept[i] = lowest[consumer]
	}
	return kept
}

func (c *checker) feedIsWhole(f feed) {
	for identity, s := range c.stories {
		if s.outcome != nil {
			c.require(FeedOnce, f.decided[identity], s.outcome, "left out")
		}
	}
	for id, w := range c.wallets {
		if w.seenBy != nil {
			c.require(FeedOnce, f.opened[id], w.seenBy, id)
		}
	}
}
