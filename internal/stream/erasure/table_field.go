package erasure

const (
	// fieldPolynomial is x^8 + x^4 + x^3 + x^2 + 1, as in the library.
	fieldPolynomial = 0x11d
	// groupOrder is the number of non-zero elements, which are the powers of 2.
	groupOrder = 255
)

// tableField has the methods of reedsolomon.LowLevel, on tables that it computes at run time.
type tableField struct {
	powers     [groupOrder]byte
	logarithms [256]int
	// products[a][b] is a times b. A row is nil until its first use.
	products [256]*[256]byte
}

func newTableField() *tableField {
	f := new(tableField)
	for exponent, element := 0, 1; exponent < groupOrder; exponent++ {
		f.powers[exponent], f.logarithms[element] = byte(element), exponent
		if element <<= 1; element > 0xff {
			element ^= fieldPolynomial
		}
	}
	return f
}

// invertElement returns the multiplicative inverse of element, which must not be 0.
func (f *tableField) invertElement(element byte) byte {
	return f.powers[(groupOrder-f.logarithms[element])%groupOrder]
}

func (f *tableField) getProducts(factor byte) *[256]byte {
	if f.products[factor] == nil {
		row := new([256]byte)
		for element := 1; factor != 0 && element < len(row); element++ {
			row[element] = f.powers[(f.logarithms[factor]+f.logarithms[element])%groupOrder]
		}
		f.products[factor] = row
	}
	return f.products[factor]
}

// GalMulSlice sets output to factor times input.
func (f *tableField) GalMulSlice(factor byte, input, output []byte) {
	products := f.getProducts(factor)
	for index, element := range input {
		output[index] = products[element]
	}
}

// GalMulSliceXor adds factor times input to output.
func (f *tableField) GalMulSliceXor(factor byte, input, output []byte) {
	products := f.getProducts(factor)
	for index, element := range input {
		output[index] ^= products[element]
	}
}
