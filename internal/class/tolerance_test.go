package class

import (
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestRelativeToleranceIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		correctText := strconv.Itoa(random.IntN(2_000_000)-1_000_000) + "e" + strconv.Itoa(random.IntN(60)-30)
		percentText := strconv.Itoa(random.IntN(100)) + "." + strconv.Itoa(random.IntN(100))
		correct, _ := ParseNumber(correctText)
		tolerance, err := ParseTolerance("±"+percentText+" %", correct)
		expected, _ := new(big.Rat).SetString(correctText)
		share, _ := new(big.Rat).SetString(percentText + "e-2")
		actual, _ := new(big.Rat).SetString(tolerance.FormatText())
		if err != nil || actual.Cmp(expected.Abs(expected).Mul(expected, share)) != 0 {
			t.Fatalf("%s%% of %s is %q with the error %v, expected %v", percentText, correctText, tolerance.FormatText(), err, expected)
		}
	}
}

func FuzzParseTolerance(f *testing.F) {
	f.Add("999999999999%", "999999999999")
	f.Add("1%", "A")
	f.Fuzz(func(t *testing.T, text, correctText string) {
		correct, _ := ParseNumber(correctText)
		if tolerance, err := ParseTolerance(text, correct); err == nil && !tolerance.IsNumber() {
			t.Errorf("the tolerance %q of %q is %d, expected a number or an error", text, correctText, tolerance)
		}
	})
}
