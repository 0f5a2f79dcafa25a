package class

import (
	"encoding/binary"
	"math/bits"

	"zuhra.academy/classroom/internal/codec"
)

// A list of points has two forms. Floor control stores the absolute one, and viewers get the shorter of the two.
//
//	absolute: count:var point...
//	deltas:   0 count:var layout:u16 point (dx dy dpressure)...
//
// The deltas are zigzag-encoded differences from the previous point, packed from the least significant bit.
const (
	deltaMarker = 0
	// deltaHeaderSize covers the marker, the layout and the first point.
	deltaHeaderSize = 1 + 2 + pointSize
)

// pointsEncoder is appendAbsolutePoints or appendCompactPoints.
type pointsEncoder func(dst []byte, points []Point) []byte

// deltaLayout holds the bit widths of a list's deltas. shift is the number of low bits that are zero in every dx and dy.
type deltaLayout struct{ shift, coordinateWidth, pressureWidth int }

func encodeZigzag(delta int16) uint16 { return uint16(delta<<1 ^ delta>>15) }

func decodeZigzag(value uint16) int16 { return int16(value>>1) ^ -int16(value&1) }

func (l deltaLayout) computeDeltas(previous, point Point) (x, y, pressure uint16) {
	return encodeZigzag(int16(point.X-previous.X) >> l.shift), encodeZigzag(int16(point.Y-previous.Y) >> l.shift),
		encodeZigzag(int16(int8(point.Pressure - previous.Pressure)))
}

func selectDeltaLayout(points []Point) (layout deltaLayout) {
	var differingBits uint16
	for _, point := range points {
		differingBits |= (point.X ^ points[0].X) | (point.Y ^ points[0].Y)
	}
	layout.shift = bits.TrailingZeros16(differingBits) % 16
	// At least one bit for each coordinate keeps a decoder's allocation proportional to its input.
	coordinateBits, pressureBits := uint16(1), uint16(0)
	for index := 1; index < len(points); index++ {
		x, y, pressure := layout.computeDeltas(points[index-1], points[index])
		coordinateBits, pressureBits = coordinateBits|x|y, pressureBits|pressure
	}
	layout.coordinateWidth, layout.pressureWidth = bits.Len16(coordinateBits), bits.Len16(pressureBits)
	return layout
}

func (l deltaLayout) getPointWidth() int { return 2*l.coordinateWidth + l.pressureWidth }

func (l deltaLayout) getDeltasSize(pointCount int) int {
	return ((pointCount-1)*l.getPointWidth() + 7) / 8
}

func appendPoint(dst []byte, point Point) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, point.X), point.Y), point.Pressure)
}

func decodePoint(data []byte) Point {
	return Point{X: binary.BigEndian.Uint16(data), Y: binary.BigEndian.Uint16(data[2:]), Pressure: data[4]}
}

func appendCompactPoints(dst []byte, points []Point) []byte {
	if layout := selectDeltaLayout(points); deltaHeaderSize+layout.getDeltasSize(len(points)) < pointSize*len(points) {
		return appendDeltas(dst, points, layout)
	}
	return appendAbsolutePoints(dst, points)
}

func appendAbsolutePoints(dst []byte, points []Point) []byte {
	dst = codec.AppendUint(dst, len(points))
	for _, point := range points {
		dst = appendPoint(dst, point)
	}
	return dst
}

func appendDeltas(dst []byte, points []Point, layout deltaLayout) []byte {
	dst = codec.AppendUint(append(dst, deltaMarker), len(points))
	dst = binary.BigEndian.AppendUint16(dst, uint16(layout.shift<<12|layout.coordinateWidth<<4|layout.pressureWidth))
	dst = appendPoint(dst, points[0])
	pending, pendingWidth := uint64(0), 0
	for index := 1; index < len(points); index++ {
		x, y, pressure := layout.computeDeltas(points[index-1], points[index])
		pending |= (uint64(x) | uint64(y)<<layout.coordinateWidth | uint64(pressure)<<(2*layout.coordinateWidth)) << pendingWidth
		for pendingWidth += layout.getPointWidth(); pendingWidth >= 8; pendingWidth -= 8 {
			dst, pending = append(dst, byte(pending)), pending>>8
		}
	}
	if pendingWidth > 0 {
		dst = append(dst, byte(pending))
	}
	return dst
}

func readPoints(reader *codec.Reader) []Point {
	count := readCount(reader, pointSize)
	if count == deltaMarker {
		return readDeltas(reader)
	}
	return readAbsolutePoints(reader, count)
}

func readAbsolutePoints(reader *codec.Reader, count int) []Point {
	data := reader.ReadFixed(pointSize * count)
	points := make([]Point, len(data)/pointSize)
	for index := range points {
		points[index] = decodePoint(data[index*pointSize:])
	}
	return points
}

func readDeltas(reader *codec.Reader) []Point {
	count := int(reader.ReadUint(MaxBoardSize / pointSize))
	encodedLayout := int(reader.ReadByteValue())<<8 | int(reader.ReadByteValue())
	layout := deltaLayout{shift: encodedLayout >> 12, coordinateWidth: encodedLayout >> 4 & 0xff, pressureWidth: encodedLayout & 0xf}
	if count < 2 || layout.coordinateWidth < 1 || layout.coordinateWidth > 16 || layout.pressureWidth > 8 {
		reader.Fail()
		return nil
	}
	first, data := reader.ReadFixed(pointSize), reader.ReadFixed(layout.getDeltasSize(count))
	if reader.Err() != nil {
		return nil
	}
	pending, pendingWidth := uint32(0), 0
	readDelta := func(width int) int16 {
		for ; pendingWidth < width; pendingWidth += 8 {
			pending, data = pending|uint32(data[0])<<pendingWidth, data[1:]
		}
		value := uint16(pending & (1<<width - 1))
		pending, pendingWidth = pending>>width, pendingWidth-width
		return decodeZigzag(value)
	}
	points, point := make([]Point, count), decodePoint(first)
	points[0] = point
	for index := 1; index < count; index++ {
		point.X += uint16(readDelta(layout.coordinateWidth) << layout.shift)
		point.Y += uint16(readDelta(layout.coordinateWidth) << layout.shift)
		point.Pressure += uint8(readDelta(layout.pressureWidth))
		points[index] = point
	}
	return points
}
