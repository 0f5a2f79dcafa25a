package demo

import (
	"context"
	"math"
	"time"

	"zuhra.academy/classroom/client"
)

const (
	// A curve is drawn in segmentCount operations, one every segmentInterval, as a pen would.
	segmentCount      = 30
	segmentPointCount = 4
	segmentInterval   = 100 * time.Millisecond
)

// curve maps a position from 0 to 1 to board coordinates from 0 to 1.
type curve struct {
	color    uint32
	getPoint func(position float64) (x, y float64)
}

func newWave(color uint32, amplitude, periodCount float64) curve {
	return curve{color, func(position float64) (x, y float64) {
		return 0.1 + 0.8*position, 0.5 - amplitude*math.Sin(2*math.Pi*periodCount*position)
	}}
}

// drawFigure draws two axes and three sine waves, clears the board and starts again.
func drawFigure(ctx context.Context, teacher *client.Client) error {
	curves := []curve{
		newWave(0x1f2933, 0, 0),
		{0x1f2933, func(position float64) (x, y float64) { return 0.1, 0.1 + 0.8*position }},
		newWave(0x1565c0, 0.35, 1), newWave(0xc62828, 0.22, 2), newWave(0x2e7d32, 0.1, 3),
	}
	for strokeID := uint64(1); ; {
		for _, shape := range curves {
			for segment := range segmentCount {
				if err := sleepUntil(ctx, client.ReadClock().Add(segmentInterval)); err != nil {
					return err
				}
				operation := client.BoardOperation{Kind: client.BoardDraw, StrokeID: strokeID, Color: shape.color, Width: 4}
				for index := range segmentPointCount {
					x, y := shape.getPoint(float64(segment*segmentPointCount+index) / (segmentCount*segmentPointCount - 1))
					operation.Points = append(operation.Points,
						client.Point{X: uint16(x * math.MaxUint16), Y: uint16(y * math.MaxUint16), Pressure: 160})
				}
				if _, err := teacher.UpdateBoard(ctx, operation); isFatal(err) {
					return err
				}
			}
			strokeID++
		}
		if err := sleepUntil(ctx, client.ReadClock().Add(RecordingDuration)); err != nil {
			return err
		}
		if _, err := teacher.UpdateBoard(ctx, client.BoardOperation{Kind: client.BoardClear}); isFatal(err) {
			return err
		}
	}
}
