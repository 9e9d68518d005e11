package meridian

import (
	"math"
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
