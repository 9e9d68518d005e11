package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"sort"

	"github.com/anishathalye/porcupine"
)

const never = math.MaxInt64

type line struct {
	Op       string
	Wallets  json.RawMessage // A count in the setup line, a list in a read.
	Balance  int64
	Since    *int64
	Part     json.RawMessage
	ID       big.Int
	Owner    int64
	Legs     [][2]int64
	AgoUs    *int64 `json:"ago_us"`
	Start    int64
	End      int64
	Outcome  string
	Ts       int64
	Balances []int64
	Total    int64
	read     []int64
}

type history struct {
	wallets int
	balance int64
	lines   []*line
}

func parse(input io.Reader) (*history, error) {
	parsed := &history{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		next := &line{}
		err := decoder.Decode(next)
		if err == nil {
			err = parsed.add(next)
		}
		if err != nil {
			return nil, fmt.Errorf("after %d requests: %w", len(parsed.lines), err)
		}
	}
	if parsed.wallets <= 0 {
		return nil, errors.New("there is no setup line")
	}
	return parsed, nil
}

func (h *history) add(next *line) error {
	if next.Op == "setup" {
		if next.Since != nil || next.Part != nil {
			return errors.New("this checker needs one whole history of a fresh ledger")
		}
		h.balance = next.Balance
		return json.Unmarshal(next.Wallets, &h.wallets)
	}
	h.lines = append(h.lines, next)
	sort.Slice(next.Legs, func(i, j int) bool { return next.Legs[i][0] < next.Legs[j][0] })
	for _, leg := range next.Legs {
		if next.Owner == 0 && leg[1] < 0 {
			next.Owner = leg[0]
		}
	}
	if next.Op == "read" {
		return json.Unmarshal(next.Wallets, &next.read)
	}
	return nil
}

func (l *line) isFreshRead() bool {
	return l.Outcome == "ok" && l.AgoUs == nil
}

func (l *line) precedes(other *line) bool {
	switch {
	case l.Ts != other.Ts:
		return l.Ts < other.Ts
	case l.Op != "transfer" || other.Op != "transfer":
		return l.Op == "transfer"
	case l.Owner != other.Owner:
		return l.Owner < other.Owner
	}
	return l.ID.Cmp(&other.ID) < 0
}

// operations leaves out what has no effect and claims no freshness. All copies of a transfer make
// one operation, from the first being sent to the first outcome arriving.
func (h *history) operations() ([]porcupine.Operation, error) {
	var operations []porcupine.Operation
	copies := map[string]int{}
	decided := map[string]*line{}
	for _, l := range h.lines {
		if l.isFreshRead() {
			operations = append(operations, porcupine.Operation{Input: l, Call: l.Start, Return: l.End})
		}
		if l.Op != "transfer" || l.Outcome == "refused" || l.Outcome == "conflict" {
			continue
		}
		identity := fmt.Sprint(l.Owner, "/", &l.ID)
		key := fmt.Sprint(identity, l.Legs)
		if _, seen := copies[key]; !seen {
			copies[key] = len(operations)
			operations = append(operations, porcupine.Operation{Input: l, Call: l.Start, Return: never})
		}
		operation := &operations[copies[key]]
		if l.Start < operation.Call {
			operation.Call = l.Start
		}
		if l.Outcome == "unknown" {
			continue
		}
		if first := decided[identity]; first != nil && (first.Outcome != l.Outcome || operation.Return == never) {
			return nil, fmt.Errorf("transfer %s has two outcomes", identity)
		}
		decided[identity] = l
		if l.End < operation.Return {
			operation.Input, operation.Return = l, l.End
		}
	}
	return operations, nil
}

// plantStaleRead makes the final read-back miss the last confirmed transfer.
func (h *history) plantStaleRead() bool {
	var read, transfer *line
	for _, l := range h.lines {
		if l.isFreshRead() && len(l.read) > 2 && (read == nil || l.Start > read.Start) {
			read = l
		}
		if l.Outcome == "confirmed" && (transfer == nil || l.Ts > transfer.Ts) {
			transfer = l
		}
	}
	if read == nil || transfer == nil || transfer.End >= read.Start {
		return false
	}
	for i, wallet := range read.read {
		for _, leg := range transfer.Legs {
			if leg[0] == wallet {
				read.Balances[i] -= leg[1]
			}
		}
	}
	return true
}
