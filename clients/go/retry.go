package meridian

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// silence is how long a node may leave a probe or a new connection unanswered.
	silence = 300 * time.Millisecond
	// patience is how long a live node gets for a short call before another is asked too.
	patience     = time.Second
	shunTime     = 250 * time.Millisecond
	shunSilent   = 2 * time.Second
	freeMoves    = 3
	backoffFirst = 10 * time.Millisecond
	backoffMax   = 320 * time.Millisecond
	retriesMax   = 4096
	trickle      = 5 * time.Millisecond
)

// A budget limits wasted retries to a tenth of the successes, so that overload cannot feed on itself.
type budget struct {
	mu    sync.Mutex
	spent float64
	at    time.Time
}

func (b *budget) earn(onPaidRetry bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if onPaidRetry {
		b.spent--
	}
	b.spent = max(b.spent-0.1, 0)
}

func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent, b.at = max(b.spent-float64(time.Since(b.at))/float64(trickle), 0), time.Now()
	if b.spent+1 > retriesMax {
		return false
	}
	b.spent++
	return true
}

// tries are those of one request.
type tries struct {
	wallet uint64
	writes bool
	// isSlow is set if a healthy node may take seconds, so that it is waited for.
	isSlow   bool
	failures int
	tried    []*node
	// inDoubt is set once a try was sent and its node did not rule it out.
	inDoubt bool
	last    *failure
	// working are the tries that have shown work, by the failures before each.
	working []int
}

// earnsTime is asked for a part without rows. Only the first few tries that have one earn time by it, or an
// answer that always broke would be retried for ever.
func (t *tries) earnsTime() bool {
	if len(t.working) <= freeMoves && !slices.Contains(t.working, t.failures) {
		t.working = append(t.working, t.failures)
	}
	return slices.Contains(t.working, t.failures)
}

// grown is how long to wait for something. It grows, so that a slow cluster can still be used.
func (t *tries) grown(first time.Duration) time.Duration { return first << min(t.failures, 4) }

func (t *tries) backoff() time.Duration {
	least := max(min(backoffFirst<<min(t.failures-1, 16), backoffMax), t.last.retryAfter)
	return least + rand.N(least)
}

// failed returns the time until the next try.
func (t *tries) failed(n *node, f *failure) time.Duration {
	t.failures++
	t.last, t.tried = f, append(t.tried, n)
	if f.retryAfter > 0 && !f.isOverLimit {
		// Another node would only pass the work on to the one that has no room.
		t.tried = nil
	}
	if f.shun > 0 {
		n.blame(f.shun)
	}
	if n.isShunned() && f.retryAfter == 0 && t.failures <= freeMoves {
		return 0
	}
	return t.backoff()
}

// isUnknown reports whether it would end so. A late answer is better than that, so it is never held back.
func (t *tries) isUnknown() bool { return t.writes && t.inDoubt }

func (t *tries) isRejected() bool { return t.last != nil && t.last.permanent != nil }

// err is the request's error. Even "invalid" does not settle an earlier try, which a paused node may still hold.
func (t *tries) err(ctx context.Context) error {
	class := ErrRefused
	isHalfApplied := t.isRejected() && errors.Is(t.last.permanent, ErrHalfApplied)
	if t.isUnknown() && !isHalfApplied {
		class = ErrUnknown
	} else if t.isRejected() {
		return t.last.permanent
	}
	if t.last != nil {
		class = fmt.Errorf("%w: %s", class, t.last.message)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", class, ctx.Err())
	}
	return class
}

// retry is [retryStarted] for tries that block.
func retry[T any](ctx context.Context, c *Client, t tries, try func(context.Context, *node) (T, *failure)) (T, error) {
	return retryStarted(ctx, c, t, func(ctx context.Context, n *node, end func(T, *failure)) {
		go func() { end(try(ctx, n)) }()
	})
}

// retryStarted starts tries until one is answered. A try that is slow is not cancelled when the next is sent, so its
// answer still counts. A write fails with anything but ErrUnknown only if no try of it can still take effect.
// Each try calls end once, which never blocks.
func retryStarted[T any](ctx context.Context, c *Client, t tries, start func(ctx context.Context, n *node, end func(T, *failure))) (T, error) {
	type result struct {
		serial int
		from   *node
		value  T
		failed *failure
	}
	ctx, cancel := c.withDeadline(ctx)
	defer cancel()
	results, timer := make(chan result, 1), time.NewTimer(math.MaxInt64)
	defer timer.Stop()
	deadline, _ := ctx.Deadline()
	roomEnds := time.Now().Add(time.Until(deadline) / roomShare)
	var (
		open, serial int
		// current is the node of the try whose failure leads to the next.
		current *node
		isPaid  bool
		isShed  bool
	)
	// A backlog that waited out its deadlines would keep the node overloaded long after the surge.
	backOff := func(wait time.Duration) {
		isShed = t.last.isExcess() && open == 0 && !t.isUnknown() && time.Until(roomEnds) < wait
		timer.Reset(wait)
	}
	moveOn := func(n *node, f *failure) {
		wait := t.failed(n, f)
		current, isPaid = nil, wait > 0
		if t.isRejected() {
			// A rejection ends the sending, or a newer copy would always be in doubt. The open ones may yet end.
			wait = t.grown(patience)
		}
		backOff(wait)
	}
	sendNext := func() {
		n := c.cluster.pick(&t)
		if f := n.room.take(); f != nil && !t.isUnknown() {
			moveOn(n, f)
			return
		}
		if f := c.reach(ctx, n, t.grown(silence)); f != nil {
			moveOn(n, f)
			return
		}
		open, serial, current = open+1, serial+1, n
		own := serial
		start(ctx, n, func(value T, failed *failure) { offer(ctx, results, result{own, n, value, failed}) })
		if !t.isSlow {
			timer.Reset(t.grown(patience))
		}
	}
	if ctx.Err() == nil && c.ctx.Err() == nil {
		sendNext()
	}
	for ctx.Err() == nil && c.ctx.Err() == nil && !isShed && !(t.isRejected() && (open == 0 || !t.writes)) {
		// Closing the client ends every open try. Those requests need not all queue on its one channel.
		var closed <-chan struct{}
		if open == 0 {
			closed = c.ctx.Done()
		}
		select {
		case <-ctx.Done():
		case <-closed:
		case r := <-results:
			if open--; r.failed == nil {
				c.budget.earn(isPaid)
				r.from.room.answered()
				return r.value, nil
			}
			r.from.room.failed(r.failed)
			t.inDoubt = t.inDoubt || !r.failed.noEffect
			isCurrent := current != nil && r.serial == serial
			if !t.isRejected() && ctx.Err() == nil && (isCurrent || r.failed.permanent != nil) {
				moveOn(r.from, r.failed)
			}
		case <-timer.C:
			switch {
			case t.isRejected():
				t.inDoubt = true
				return *new(T), t.err(ctx)
			case current != nil:
				moveOn(current, current.late(0))
			case isPaid && !c.budget.spend():
				backOff(t.backoff())
			default:
				sendNext()
			}
		}
	}
	t.inDoubt = t.inDoubt || open > 0
	return *new(T), t.err(ctx)
}

// offer sends a value unless the context ends first. It never blocks.
func offer[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	default:
		go func() {
			select {
			case to <- value:
			case <-ctx.Done():
			}
		}()
	}
}
