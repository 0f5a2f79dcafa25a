package class

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/codec"
)

func checkPointsRoundTrip(t *testing.T, points []Point) []byte {
	t.Helper()
	data := appendCompactPoints(nil, points)
	reader := codec.NewReader(data)
	if decoded := readPoints(&reader); !isExhausted(&reader) || !slices.Equal(decoded, points) {
		t.Fatalf("%v decoded as %v, with error %v", points, decoded, reader.Err())
	}
	if absoluteSize := len(codec.AppendUint(nil, len(points))) + pointSize*len(points); len(data) > absoluteSize {
		t.Fatalf("%d points take %d bytes, expected at most %d", len(points), len(data), absoluteSize)
	}
	return data
}

func TestPointsRoundTripAndEveryTruncationFails(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 1))
	for range 2000 {
		points := make([]Point, 1+random.IntN(40))
		point := Point{X: uint16(random.Uint32()), Y: uint16(random.Uint32())}
		stepRange, pressureRange, shift := 1<<random.IntN(17), 1<<random.IntN(9), random.IntN(16)
		for index := range points {
			point.X += uint16((random.IntN(stepRange) - stepRange/2) << shift)
			point.Y += uint16((random.IntN(stepRange) - stepRange/2) << shift)
			point.Pressure += uint8(random.IntN(pressureRange) - pressureRange/2)
			points[index] = point
		}
		data := checkPointsRoundTrip(t, points)
		for size := range data {
			reader := codec.NewReader(data[:size])
			if readPoints(&reader); reader.Err() == nil {
				t.Fatalf("%d of %d bytes decoded without an error", size, len(data))
			}
		}
	}
}

func TestHandwritingTakesUnderHalfOfItsAbsoluteSize(t *testing.T) {
	// Loops with a diameter of 3% of the page's width, on the page's grid of 16 units.
	points := make([]Point, 120)
	for index := range points {
		angle := float64(index) / 4
		x, y := 9000+60*float64(index)+1000*math.Cos(angle), 30000+1700*math.Sin(angle)
		points[index] = Point{X: uint16(x) &^ 15, Y: uint16(y) &^ 15, Pressure: uint8(150 + 40*math.Sin(angle/2))}
	}
	size := len(checkPointsRoundTrip(t, points))
	if t.Logf("%d points take %d bytes", len(points), size); size >= pointSize*len(points)/2 {
		t.Errorf("size = %d, expected under %d", size, pointSize*len(points)/2)
	}
}

func FuzzReadPoints(f *testing.F) {
	f.Add(appendCompactPoints(nil, []Point{{X: 1}}))
	f.Add(appendCompactPoints(nil, []Point{{X: 16}, {X: 32}, {Y: 48}, {Pressure: 3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		if points := readPoints(&reader); reader.Err() == nil {
			checkPointsRoundTrip(t, points)
		}
	})
}
