package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

func pay(id, amount, start, end int, outcome string) string {
	return fmt.Sprintf(`{"op":"transfer","id":%d,"legs":[[1,%d],[2,%d]],"start":%d,"end":%d,"outcome":%q}`,
		id, -amount, amount, start, end, outcome)
}

func read(first, second, start, end int) string {
	return fmt.Sprintf(`{"op":"read","wallets":[1,2],"balances":[%d,%d],"start":%d,"end":%d,"outcome":"ok"}`,
		first, second, start, end)
}

func TestVerdicts(t *testing.T) {
	paid := pay(1, 60, 10, 20, "confirmed")
	for _, test := range []struct {
		name  string
		legal bool
		lines []string
	}{
		{"an overlapping read may see either", true, []string{paid, read(100, 100, 11, 19), read(40, 160, 12, 18)}},
		{"a retry pays once", true, []string{paid, pay(1, 60, 30, 40, "confirmed"), read(40, 160, 50, 60)}},
		{"an unknown transfer may happen late", true, []string{pay(1, 60, 10, 20, "unknown"), read(100, 100, 30, 40), read(40, 160, 50, 60)}},
		{"a stale read", false, []string{paid, read(100, 100, 21, 30)}},
		{"a torn read", false, []string{paid, read(40, 100, 11, 19)}},
		{"an overdraft", false, []string{paid, pay(2, 60, 10, 20, "confirmed")}},
		{"a baseless decline", false, []string{paid, pay(2, 40, 10, 20, "declined")}},
		{"two outcomes", false, []string{paid, pay(1, 60, 30, 40, "declined")}},
		{"a refusal with an effect", false, []string{pay(1, 60, 10, 20, "refused"), read(40, 160, 50, 60)}},
	} {
		text := `{"op":"setup","wallets":2,"balance":100}` + strings.Join(test.lines, "\n")
		history, err := parse(strings.NewReader(text))
		if err != nil {
			t.Fatal(err)
		}
		if result, how := judge(history, time.Minute); (result == porcupine.Ok) != test.legal {
			t.Errorf("%s: %s, %s", test.name, result, how)
		}
		operations, err := history.operations()
		if err == nil && !test.legal && porcupine.CheckOperations(ledger(2, 100), narrowed(operations)) {
			t.Errorf("%s: passes when narrowed", test.name)
		}
	}
}
