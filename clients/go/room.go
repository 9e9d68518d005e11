package meridian

import (
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// overloadCalm is the least time for which a node counts as overloaded after it last said so.
	// It is stretched up to three times at random, or all clients would come back together.
	overloadCalm = 500 * time.Millisecond
	// busyLinger is how long tries gather for a node that has too many calls.
	busyLinger = 200 * time.Millisecond
	// triesPerAnswer is above one, so that the client finds out when the node has more room.
	triesPerAnswer = 1.25
	creditMax      = 4096
	// roomShare is the part of its deadline, as one in so many, for which a request waits for room.
	roomShare = 5
)

// A room spares an overloaded node, whose time even a refusal takes. One that has too many calls
// is sent fewer and larger batches. One that has too many requests is sent little more than it answers.
type room struct {
	busyUntil, fullUntil instant

	mu      sync.Mutex
	refusal *failure
	credit  float64
}

func (r *room) isBusy() bool { return r.busyUntil.age() < 0 }

func (r *room) isFull() bool { return r.fullUntil.age() < 0 }

// take returns the node's last refusal if a try must not be sent.
func (r *room) take() *failure {
	if !r.isFull() {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.credit < 1 {
		return r.refusal
	}
	r.credit--
	return nil
}

func (r *room) answered() {
	if r.isFull() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.credit = min(r.credit+triesPerAnswer, creditMax)
	}
}

func (r *room) failed(f *failure) {
	calm := overloadCalm + rand.N(2*overloadCalm)
	switch f.cause {
	case causeBusy:
		r.busyUntil.set(calm)
	case causeLasting:
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.isFull() {
			r.credit = 0
		}
		r.refusal = f
		r.fullUntil.set(calm)
	}
}
