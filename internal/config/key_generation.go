package config

import (
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// generationHeader is a PEM header of the ticket key in use. It has auth.TicketSealer.GetGeneration in decimal.
const generationHeader = "Generation"

// readKeyGeneration returns the header or, without one, the number of steps that have led to keys.
func readKeyGeneration(keys []*pem.Block) (uint64, error) {
	if text, hasHeader := keys[0].Headers[generationHeader]; hasHeader {
		generation, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return 0, fmt.Errorf("header %s is %q, expected a decimal number", generationHeader, text)
		}
		return generation, nil
	}
	stages := []string{"", rotationNext, rotationPrevious}
	retiredIDs, err := readRetiredKeyIDs(keys[0])
	return uint64(len(stages)*len(retiredIDs) + max(0, slices.Index(stages, keys[len(keys)-1].Headers[rotationHeader]))), err
}

// advanceKeyGeneration gives keys a generation above previous. It follows the wall clock, so that a rotation also moves forward in a
// cluster directory that was restored from a backup.
func advanceKeyGeneration(keys []*pem.Block, previous uint64, now time.Time) {
	keys[0].Headers[generationHeader] = strconv.FormatUint(max(previous+1, uint64(now.Unix())), 10)
}
