package boardpdf

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"

	"codeberg.org/go-pdf/fpdf"
	"github.com/klauspost/compress/zlib"

	"zuhra.academy/classroom/internal/class"
)

const (
	// pathUnitsPerPoint is the resolution of strokes, which is 1,440 dots an inch.
	pathUnitsPerPoint = 20
	contentBufferSize = 64 << 10
)

// getOperands returns the text of each length in path units that fits on a page. A full board has 40 million of them.
var getOperands = sync.OnceValue(func() (operands []string) {
	for length := range pageLength*pathUnitsPerPoint + 1 {
		operands = append(operands, strconv.Itoa(length)+" ")
	}
	return operands
})

// encodeForm returns a compressed form XObject (ISO 32000-1, 8.10) that draws strokes on a page of size, the highlights first.
// Through fpdf, all pages would be held uncompressed, and then be compressed on one CPU.
func encodeForm(strokes []*class.Stroke, size fpdf.SizeType) ([]byte, error) {
	var compressed bytes.Buffer
	compressor, err := zlib.NewWriterLevel(&compressed, zlib.BestSpeed)
	if err != nil {
		return nil, err
	}
	// Flush reports the error of any write.
	content := bufio.NewWriterSize(compressor, contentBufferSize)
	_, _ = fmt.Fprintf(content, "1 J 1 j %g 0 0 %[1]g 0 0 cm\n", 1.0/pathUnitsPerPoint)
	for _, state := range []string{"/Highlight", "/Pen"} {
		_, _ = content.WriteString(state + " gs\n")
		for _, stroke := range strokes {
			if stroke.IsHighlight == (state == "/Highlight") {
				_, _ = content.Write(appendStroke(content.AvailableBuffer(), stroke, size))
			}
		}
	}
	err = errors.Join(content.Flush(), compressor.Close())
	header := fmt.Appendf(nil, "<</Type /XObject /Subtype /Form /BBox [0 0 %.2f %.2f] /Filter /FlateDecode /Length %d\n"+
		"/Resources <</ExtGState <</Highlight <</CA %g>> /Pen <</CA 1>>>>>>>>\nstream\n",
		size.Wd, size.Ht, compressed.Len(), class.HighlightOpacityPercent/100.0)
	return slices.Concat(header, compressed.Bytes(), []byte("\nendstream\nendobj")), err
}

// appendStroke appends one path for a highlight, and otherwise one for each run of points with the same width.
func appendStroke(content []byte, stroke *class.Stroke, size fpdf.SizeType) []byte {
	operands := getOperands()
	getChannel := func(shift int) float64 { return float64(uint8(stroke.Color>>shift)) / math.MaxUint8 }
	content = fmt.Appendf(content, "%.3f %.3f %.3f RG\n", getChannel(16), getChannel(8), getChannel(0))
	scaleX, scaleY, widthScale := size.Wd/math.MaxUint16, size.Ht/math.MaxUint16, size.Wd/class.PageWidth
	var previousX, previousY, previousWidth int
	for index, point := range stroke.Points {
		// The vertical axis of a PDF points up.
		x, y := convertToPathUnits(float64(point.X)*scaleX), convertToPathUnits(float64(math.MaxUint16-point.Y)*scaleY)
		width := convertToPathUnits(class.GetLineWidth(float64(stroke.Width), point.Pressure, stroke.IsHighlight) * widthScale)
		if index == 0 {
			content = appendOperation(append(append(content, operands[width]...), "w "...), operands[x], operands[y], 'm')
		} else if width != previousWidth {
			content = append(append(append(content, "S\n"...), operands[width]...), "w "...)
			content = appendOperation(content, operands[previousX], operands[previousY], 'm')
		}
		content = appendOperation(content, operands[x], operands[y], 'l')
		previousX, previousY, previousWidth = x, y, width
	}
	return append(content, "S\n"...)
}

func appendOperation(content []byte, x, y string, operator byte) []byte {
	return append(append(append(content, x...), y...), operator, ' ')
}

func convertToPathUnits(points float64) int { return int(points*pathUnitsPerPoint + 0.5) }
