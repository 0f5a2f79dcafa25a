// Package testpoints makes strokes of a known encoded size for tests.
package testpoints

import "zuhra.academy/classroom/internal/class"

// MakeIncompressible returns count points that are too far apart for deltas, so that each takes five bytes in every encoding.
func MakeIncompressible(count int) []class.Point {
	points := make([]class.Point, count)
	for index := 1; index < count; index += 2 {
		points[index] = class.Point{X: 30_001, Y: 30_001, Pressure: 127}
	}
	return points
}
