// Command porcupine asks Porcupine, a linearizability checker that we did not write, whether a
// recorded history could have come from a single ledger that handles one request at a time.
//
// `meridian check` replays in the order of the ledger's own timestamps. This searches all orders
// that real time allows, so it suits a few contended wallets and a few thousand requests.
//
// Exit codes: 0 linearizable, 1 not linearizable, 2 bad usage, 3 the search ran out of time.
package main

import (
	"flag"
	"fmt"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

func main() {
	timeout := flag.Duration("timeout", 10*time.Second, "how long to search")
	plant := flag.Bool("plant-stale-read", false, "spoil one read first, to see the checker object")
	flag.Parse()
	if flag.NArg() != 1 {
		fail(2, "usage: porcupine [-timeout 10s] [-plant-stale-read] HISTORY")
	}
	file, err := os.Open(flag.Arg(0))
	if err != nil {
		fail(2, err.Error())
	}
	history, err := parse(file)
	if err != nil {
		fail(2, err.Error())
	}
	if *plant && !history.plantStaleRead() {
		fail(2, "the history has no read that could be made stale")
	}
	result, how := judge(history, *timeout)
	switch result {
	case porcupine.Ok:
		fmt.Printf("linearizable: %d lines, %s\n", len(history.lines), how)
	case porcupine.Illegal:
		fail(1, "NOT linearizable: "+how)
	default:
		fail(3, "undecided: "+how)
	}
}

func fail(code int, message string) {
	fmt.Fprintln(os.Stderr, message)
	os.Exit(code)
}

func judge(history *history, timeout time.Duration) (porcupine.CheckResult, string) {
	operations, err := history.operations()
	if err != nil {
		return porcupine.Illegal, err.Error()
	}
	model := ledger(history.wallets, history.balance)
	if result := porcupine.CheckOperationsTimeout(model, operations, timeout); result != porcupine.Unknown {
		return result, "by a search that ignores the timestamps"
	}
	// An outage leaves hundreds of requests open at once, and the search is exponential in that.
	if porcupine.CheckOperationsTimeout(model, narrowed(operations), timeout) == porcupine.Ok {
		return porcupine.Ok, "with the timestamps as a hint, as the full search ran out of time"
	}
	return porcupine.Unknown, "the search ran out of time, and the timestamps led to no legal order"
}
