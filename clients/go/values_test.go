package meridian

import (
	"math"
	"math/big"
	"strings"
	"testing"
	"time"
)

func TestATimeBeyondTheLastTimestampDoesNotWrapAround(t *testing.T) {
	for year, due := range map[int]Timestamp{1: math.MinInt64, 2000: 946_684_800e9 + 1, 3200: math.MaxInt64} {
		if got := TimestampOf(time.Date(year, 1, 1, 0, 0, 0, 1, time.UTC)); got != due {
			t.Errorf("the year %d became %v", year, got.Time())
		}
	}
}

func TestAnIDOf32DigitsHasTheZeroThatCommandsWant(t *testing.T) {
	for digits, front := range map[int]string{31: "", 32: "0", 33: ""} {
		text := strings.Repeat("7", digits)
		number, _ := new(big.Int).SetString(text, 10)
		if got := ID(number.FillBytes(make([]byte, 16))).String(); got != front+text {
			t.Errorf("%d digits became %s", digits, got)
		}
	}
}

func TestNewIDsDifferAndBeginWithTheTime(t *testing.T) {
	before, id := time.Now().UnixMilli(), NewID()
	high, low := id.halves()
	if millis := int64(high >> 16); millis < before || millis > time.Now().UnixMilli() || high>>12&15 != 7 || low>>62 != 2 || id == NewID() {
		t.Fatalf("%x is no new UUIDv7", id)
	}
}
