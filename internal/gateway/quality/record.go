package quality

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/wire"
)

// This file defines a record, and the sums over many records.

// minute is a Unix time divided by 60.
type minute uint32

const (
	minutesPerQuarter minute = 15
	minutesPerDay     minute = 24 * 60
)

// getMinute returns the minute that contains instant, or the nearest one that the type can hold.
func getMinute(instant time.Time) minute { return minute(min(max(instant.Unix()/60, 0), 1<<31)) }

func (m minute) getTime() time.Time { return time.Unix(int64(m)*60, 0).UTC() }

// Dimension is a property by which records are grouped. The values are part of the store's format.
type Dimension uint8

// Dimensions. Every record is in the only group of dimensionTotal.
const (
	DimensionCarrier Dimension = iota
	DimensionCity
	DimensionBrowser
	DimensionRelay
	dimensionTotal
	dimensionCount
)

var dimensionNames = []string{"carrier", "city", "browser", "relay"}

// ParseDimension returns the dimension with name.
func ParseDimension(name string) (Dimension, error) {
	index := slices.Index(dimensionNames, name)
	if index < 0 {
		return 0, fmt.Errorf("is %q, expected one of %v", name, dimensionNames)
	}
	return Dimension(index), nil
}

// labels holds a record's group in each dimension.
type labels [dimensionCount]string

// record is one minute of one session.
type record struct {
	Minute  minute
	Session uint64
	Labels  labels
	api.QualityMeasurement
}

// A minute is poor if it exceeds any of these limits. The first is the one by which a viewer counts as on time.
const (
	poorSilencePercent = 1
	poorFreezePercent  = 5
	poorLossPermille   = 50
	poorConnectingMs   = 5000
)

func isPoor(m *api.QualityMeasurement) bool {
	return 100*m.SilenceMs > poorSilencePercent*m.DurationMs || 100*m.FreezeMs > poorFreezePercent*m.DurationMs ||
		m.LossPermille > poorLossPermille || m.ConnectingMs > poorConnectingMs
}

// isUnconnected reports whether the session has received nothing of the class in the minute.
func isUnconnected(m *api.QualityMeasurement) bool { return m.ConnectingMs+m.SilenceMs >= m.DurationMs }

// listNumbers returns the numeric fields of r in the order of the store's format.
func (r *record) listNumbers() []*int64 {
	return []*int64{
		&r.DurationMs, &r.ConnectingMs, &r.SilenceMs, &r.FreezeMs, &r.LossPermille, &r.RoundTripMs, &r.Layer, &r.Bytes,
		&r.FailedConnectionCount,
	}
}

// listTexts returns the text fields of r in the order of the store's format.
func (r *record) listTexts() []*string {
	return []*string{
		&r.Labels[DimensionCarrier], &r.Labels[DimensionCity], &r.Labels[DimensionBrowser], &r.Labels[DimensionRelay], &r.Failure,
	}
}

// appendRecord encodes all of r but Minute and Session, which are in its key.
func appendRecord(data []byte, r *record) []byte {
	for _, number := range r.listNumbers() {
		data = binary.AppendVarint(data, *number)
	}
	for _, text := range r.listTexts() {
		data = append(binary.AppendVarint(data, int64(len(*text))), *text...)
	}
	return data
}

var errMalformedValue = errors.New("a stored value is malformed")

// valueReader decodes a stored value. After an error, it returns only zeros.
type valueReader struct {
	data []byte
	err  error
}

func (r *valueReader) readNumber() int64 {
	number, size := binary.Varint(r.data)
	if size <= 0 {
		r.data, r.err = nil, errMalformedValue
		return 0
	}
	r.data = r.data[size:]
	return number
}

func (r *valueReader) readText() (text string) {
	size := r.readNumber()
	if size < 0 || size > int64(len(r.data)) {
		r.data, r.err = nil, errMalformedValue
		return ""
	}
	text, r.data = string(r.data[:size]), r.data[size:]
	return text
}

// decodeRecord reverses appendRecord.
func decodeRecord(data []byte) (r record, err error) {
	reader := valueReader{data: data}
	for _, number := range r.listNumbers() {
		*number = reader.readNumber()
	}
	for _, text := range r.listTexts() {
		*text = reader.readText()
	}
	if r.Layer < -1 || r.Layer >= wire.LayerCount {
		return r, errMalformedValue
	}
	return r, reader.err
}

// The indexes of sums. They are part of the store's format.
const (
	sumRecords = iota
	sumPoor
	sumUnconnected
	sumDuration
	sumSilence
	sumFreeze
	// sumLoss and sumRoundTrip are weighted by sumConnected, the time with a connection.
	sumConnected
	sumLoss
	sumRoundTrip
	sumBytes
	sumFailures
	// sumLayers is followed by one sum for each video layer.
	sumLayers
	sumCount = sumLayers + wire.LayerCount + 1
)

// sums adds up a set of records.
type sums [sumCount]int64

func (s *sums) addSums(other *sums) {
	for index, value := range other {
		s[index] += value
	}
}

// addRecord adds m if sign is 1, and removes it if sign is -1.
func (s *sums) addRecord(m *api.QualityMeasurement, sign int64) {
	s[sumRecords] += sign
	s[sumLayers+1+m.Layer] += sign
	s[sumDuration] += sign * m.DurationMs
	s[sumSilence] += sign * m.SilenceMs
	s[sumFreeze] += sign * m.FreezeMs
	s[sumBytes] += sign * m.Bytes
	s[sumFailures] += sign * m.FailedConnectionCount
	if isPoor(m) {
		s[sumPoor] += sign
	}
	if isUnconnected(m) {
		s[sumUnconnected] += sign
	}
	connectedMs := sign * (m.DurationMs - m.ConnectingMs - m.SilenceMs)
	s[sumConnected] += connectedMs
	s[sumLoss] += connectedMs * m.LossPermille
	s[sumRoundTrip] += connectedMs * m.RoundTripMs
}

func (s *sums) getTotals() api.QualityTotals {
	connectedMs := max(s[sumConnected], 1)
	return api.QualityTotals{
		RecordCount: s[sumRecords], PoorCount: s[sumPoor], UnconnectedCount: s[sumUnconnected], DurationMs: s[sumDuration],
		SilenceMs: s[sumSilence], FreezeMs: s[sumFreeze], Bytes: s[sumBytes], FailedConnectionCount: s[sumFailures],
		LossPermille: s[sumLoss] / connectedMs, RoundTripMs: s[sumRoundTrip] / connectedMs,
		LayerCounts: [wire.LayerCount + 1]int64(s[sumLayers:]),
	}
}

// quarterSums holds one group's sums for each minute of a quarter of an hour.
type quarterSums [minutesPerQuarter]sums

// appendQuarter encodes the total first, so that a query of the whole quarter decodes no more. A minute without a record takes one byte.
func appendQuarter(data []byte, quarter *quarterSums) []byte {
	appendSums := func(s *sums) {
		for index, value := range s {
			if data = binary.AppendVarint(data, value); index == sumRecords && value == 0 {
				return
			}
		}
	}
	var total sums
	for index := range quarter {
		total.addSums(&quarter[index])
	}
	appendSums(&total)
	for index := range quarter {
		appendSums(&quarter[index])
	}
	return data
}

// readSums decodes the next sums of a result of appendQuarter.
func (r *valueReader) readSums() (s sums) {
	for index := range s {
		s[index] = r.readNumber()
		if s[sumRecords] == 0 {
			break
		}
	}
	return s
}

// decodeQuarter reverses appendQuarter.
func decodeQuarter(data []byte) (quarter quarterSums, err error) {
	reader := valueReader{data: data}
	reader.readSums()
	for index := range quarter {
		quarter[index] = reader.readSums()
	}
	return quarter, reader.err
}
