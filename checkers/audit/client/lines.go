package client

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meridian/checkers/audit/record"
)

// A line is the active reference's counter plus a constant. True time moves towards it.
type line struct {
	keeper int   // Its place among the references.
	origin int64 // Its time when the raw counter read zero.
}

// activeLine reads the references' files, and asks no process. A reference is active if it has drawn
// a line and another is pledged to it. One that has this host to itself is taken at its word.
func (c *Cluster) activeLine() (line, error) {
	if len(c.shape.References) == 0 {
		return line{}, nil
	}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var drawn []line
	pledges, files := map[int]int{}, 0
	for i, reference := range c.shape.References {
		var file struct {
			Boot   string
			Origin int64
			State  struct {
				Pledge *struct {
					To     int
					Origin *int64
				}
			}
		}
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(c.Path), reference.StateFile))
		if json.Unmarshal(text, &file) != nil || file.Boot != strings.TrimSpace(string(boot)) {
			continue
		}
		files++
		if pledge := file.State.Pledge; pledge != nil {
			if pledges[pledge.To]++; pledge.To == i && pledge.Origin != nil {
				drawn = append(drawn, line{i, file.Origin})
			}
		}
	}
	for _, l := range drawn {
		if pledges[l.keeper] >= min(2, files) {
			return l, nil
		}
	}
	return line{}, errors.New("no reference is active on this host, so true time is not known here")
}

// ActiveReference is a place in the cluster file's list.
func (c *Cluster) ActiveReference() (int, error) {
	l, err := c.activeLine()
	return l.keeper, err
}

// WhileLineIsWrong is for a fault of a reference's clock, which its file does not show at once.
func (c *Cluster) WhileLineIsWrong(fault func()) {
	c.lineIsWrong.Store(true)
	defer c.lineIsWrong.Store(false)
	fault()
}

// WatchLines records each period in which one line stayed active, until finish is called.
func (c *Cluster) WatchLines() (finish func()) {
	stop, stopped := make(chan struct{}), make(chan struct{})
	// The first line began time, so it was true time all along.
	period := &record.Event{Op: record.OpLine, End: c.Now()}
	go func() {
		defer close(stopped)
		for last := false; !last; {
			select {
			case <-stop:
				last = true
			case <-time.After(20 * time.Millisecond):
			}
			before := c.Now()
			l, err := c.activeLine()
			known := err == nil && !c.lineIsWrong.Load()
			if period != nil && known && period.Nanos == l.origin-c.origin {
				period.End = before
				continue
			}
			if period != nil {
				c.out.Add(period)
				period = nil
			}
			if now := c.Now(); known {
				period = &record.Event{Op: record.OpLine, Start: now, End: now, Nanos: l.origin - c.origin}
			}
		}
		if period != nil {
			c.out.Add(period)
		}
	}()
	return func() { close(stop); <-stopped }
}

// NoteStep records that since `start` all sources may have been off by this much.
func (c *Cluster) NoteStep(start int64, by time.Duration) {
	c.out.Add(&record.Event{Op: record.OpStep, Start: start, End: c.Now(), Nanos: int64(by)})
}
