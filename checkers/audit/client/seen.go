package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Seen decides what requests say that their caller has seen. By default they say nothing.
type Seen struct {
	Told    atomic.Bool // They give the highest timestamp that was confirmed.
	Ahead   atomic.Bool // One in ten gives a time up to 150 ms ahead, as if the node's clock were behind.
	highest atomic.Int64
}

// observe comes before an answer's End is read, and claim after a request's Start. So a claim covers
// all that the record shows as confirmed before its request.
func (s *Seen) observe(timestamps ...int64) {
	for _, ts := range timestamps {
		for old := s.highest.Load(); old < ts && !s.highest.CompareAndSwap(old, ts); {
			old = s.highest.Load()
		}
	}
}

func (s *Seen) claim(now int64) int64 {
	switch {
	case s.Ahead.Load() && rand.N(10) == 0:
		return now + rand.N(int64(150*time.Millisecond))
	case s.Told.Load():
		return s.highest.Load()
	}
	return 0
}
