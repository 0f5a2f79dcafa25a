package erasure

import (
	"bytes"
	"testing"
)

func TestTableFieldEqualsTheLibrarysForEveryPairOfElements(t *testing.T) {
	table, elements := newTableField(), make([]byte, 256)
	for index := range elements {
		elements[index] = byte(index)
	}
	for _, factor := range elements {
		if factor != 0 && table.invertElement(factor) != invertElement(factor) {
			t.Errorf("the inverse of %d is %d, expected %d", factor, table.invertElement(factor), invertElement(factor))
		}
		actual, expected := makeSource(len(elements)), makeSource(len(elements))
		table.GalMulSliceXor(factor, elements, actual)
		field.GalMulSliceXor(factor, elements, expected)
		if !bytes.Equal(actual, expected) {
			t.Errorf("GalMulSliceXor differs for factor %d", factor)
		}
		table.GalMulSlice(factor, elements, actual)
		field.GalMulSlice(factor, elements, expected)
		if !bytes.Equal(actual, expected) {
			t.Errorf("GalMulSlice differs for factor %d", factor)
		}
	}
}
