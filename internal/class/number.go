package class

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// A number is a decimal mantissa without trailing zeros, times a power of ten. Above numberBase, its bits hold the exponent plus
// exponentBias, the sign and the mantissa. So a Choice has at most 50 bits, and is exact in JSON.
const (
	maxDigitCount, mantissaLimit = 12, 1_000_000_000_000
	maxExponent, exponentBias    = 99, 128
	signBit, mantissaShift       = 1 << 8, 9
	// maxNumberSize bounds the bytes of a typed number, and maxPaddingLength the zeros that FormatText writes in place of an exponent.
	maxNumberSize, maxPaddingLength = 200, 6
)

// Errors of ParseNumber.
var (
	ErrNumber          = errors.New("expected one number such as 9.81, 9,81 or 6.6e-34, without a unit or a thousands separator")
	ErrNumberRange     = errors.New("expected a number with at most 12 significant digits, and an exponent from -99 to 99")
	ErrAmbiguousNumber = errors.New("the comma is ambiguous: write 1,234 as 1.234 or as 1234")
)

func packNumber(isNegative bool, mantissa uint64, exponent int) Choice {
	packed := Choice(mantissa)<<mantissaShift | Choice(exponent+exponentBias)
	if isNegative {
		packed |= signBit
	}
	return numberBase + packed
}

// GetDecimal returns the value of a number, which is mantissa times 10 to the power of exponent.
func (c Choice) GetDecimal() (mantissa int64, exponent int) {
	packed := c - numberBase
	mantissa, exponent = int64(packed>>mantissaShift), int(packed%signBit)-exponentBias
	if packed&signBit != 0 {
		mantissa = -mantissa
	}
	return mantissa, exponent
}

// IsNumber reports whether c is a result of ParseNumber.
func (c Choice) IsNumber() bool {
	mantissa, exponent := c.GetDecimal()
	return c == packNumber(false, 0, 0) ||
		c >= numberBase && mantissa%10 != 0 && max(mantissa, -mantissa) < mantissaLimit && max(exponent, -exponent) <= maxExponent
}

func (c Choice) formatNumber() string {
	mantissa, exponent := c.GetDecimal()
	sign, digits := "", strconv.FormatInt(max(mantissa, -mantissa), 10)
	if mantissa < 0 {
		sign = "-"
	}
	switch pointIndex := len(digits) + exponent; {
	case exponent > maxPaddingLength || -pointIndex > maxPaddingLength:
		return sign + strings.TrimSuffix(digits[:1]+"."+digits[1:], ".") + "e" + strconv.Itoa(pointIndex-1)
	case exponent >= 0:
		return sign + digits + strings.Repeat("0", exponent)
	case pointIndex > 0:
		return sign + digits[:pointIndex] + "." + digits[pointIndex:]
	default:
		return sign + "0." + strings.Repeat("0", -pointIndex) + digits
	}
}

// convertToASCII maps the decimal digits of the Basic Multilingual Plane's scripts, and their signs and separators, to ASCII.
// It returns -1 for the marks of direction that right-to-left keyboards insert.
func convertToASCII(char rune) rune {
	// Each range starts at a script's zero.
	for _, digits := range unicode.Nd.R16 {
		if char >= rune(digits.Lo) && char <= rune(digits.Hi) {
			return '0' + (char-rune(digits.Lo))%10
		}
	}
	for _, equivalents := range []string{".٫．。", ",،，", "-−–－", "+＋", "eEｅＥ", "*×xX·", " \u00a0\u202f\u3000\t\r\n"} {
		if strings.ContainsRune(equivalents, char) {
			return rune(equivalents[0])
		}
	}
	if strings.ContainsRune("\u200e\u200f\u061c", char) {
		return -1
	}
	return char
}

// splitExponent splits text in the form 1.5, 1.5e3 or 1.5 * 10^3.
func splitExponent(text string) (significand string, exponent int, err error) {
	significand, power, hasExponent := strings.Cut(text, "e")
	if before, factor, hasFactor := strings.Cut(text, "*"); hasFactor {
		significand = strings.TrimRight(before, " ")
		if power, hasExponent = strings.CutPrefix(strings.TrimLeft(factor, " "), "10^"); !hasExponent {
			return "", 0, ErrNumber
		}
	}
	if !hasExponent {
		return significand, 0, nil
	}
	parsed, err := strconv.ParseInt(power, 10, 16)
	return significand, int(parsed), err
}

// ParseNumber returns the answer to a QuizNumeric that a person has typed, with a decimal point or comma and the digits of any script.
func ParseNumber(text string) (Choice, error) {
	if len(text) > maxNumberSize {
		return 0, ErrNumberRange
	}
	significand, exponent, err := splitExponent(strings.Trim(strings.Map(convertToASCII, text), " "))
	unsigned, isNegative := strings.CutPrefix(significand, "-")
	if !isNegative {
		unsigned = strings.TrimPrefix(unsigned, "+")
	}
	whole, fraction, hasComma := strings.Cut(unsigned, ",")
	if !hasComma {
		whole, fraction, _ = strings.Cut(unsigned, ".")
	}
	switch {
	case err != nil || whole+fraction == "" || strings.Trim(whole+fraction, "0123456789") != "":
		return 0, ErrNumber
	case hasComma && exponent == 0 && len(fraction) == 3 && whole != "" && len(whole) <= 3 && whole[0] != '0':
		return 0, ErrAmbiguousNumber
	}
	digits := strings.TrimRight(whole+fraction, "0")
	exponent += len(whole) - len(digits)
	if digits = strings.TrimLeft(digits, "0"); digits == "" {
		return packNumber(false, 0, 0), nil
	} else if len(digits) > maxDigitCount || max(exponent, -exponent) > maxExponent {
		return 0, ErrNumberRange
	}
	mantissa, err := strconv.ParseUint(digits, 10, 64)
	return packNumber(isNegative, mantissa, exponent), err
}

// ParseTolerance is ParseNumber for a text that can start with "±", and can be a percentage of the number correct, as in "2%".
func ParseTolerance(text string, correct Choice) (Choice, error) {
	text, isRelative := strings.CutSuffix(strings.TrimPrefix(strings.TrimSpace(text), "±"), "%")
	tolerance, err := ParseNumber(text)
	if err != nil || !isRelative {
		return tolerance, err
	} else if !correct.IsNumber() {
		return 0, ErrNumber
	}
	mantissa, exponent := correct.GetDecimal()
	percentMantissa, percentExponent := tolerance.GetDecimal()
	mantissa = max(mantissa, -mantissa)
	product := mantissa * percentMantissa
	if mantissa != 0 && product/mantissa != percentMantissa {
		return 0, ErrNumberRange
	}
	return ParseNumber(strconv.FormatInt(product, 10) + "e" + strconv.Itoa(exponent+percentExponent-2))
}

// isSumNegative reports exactly whether the sum of mantissas[i] times 10 to the power of exponents[i] is below 0.
func isSumNegative(mantissas [3]int64, exponents [3]int) bool {
	sum, last := int64(0), slices.Min(exponents[:])
	// From the highest power down, the remaining terms cannot change the sign of a sum of mantissaLimit or more.
	for exponent := slices.Max(exponents[:]); exponent >= last && max(sum, -sum) < mantissaLimit; exponent-- {
		sum *= 10
		for index, mantissa := range mantissas {
			if exponents[index] == exponent {
				sum += mantissa
			}
		}
	}
	return sum < 0
}

// IsCorrect reports whether choice is a correct answer. A number at exactly the Tolerance is correct.
func (r *QuizResults) IsCorrect(choice Choice) bool {
	if !choice.IsNumber() || r.Tolerance == 0 {
		return choice != 0 && choice == r.Correct
	}
	answer, answerExponent := choice.GetDecimal()
	correct, correctExponent := r.Correct.GetDecimal()
	tolerance, toleranceExponent := r.Tolerance.GetDecimal()
	exponents := [3]int{toleranceExponent, answerExponent, correctExponent}
	return !isSumNegative([3]int64{tolerance, answer, -correct}, exponents) &&
		!isSumNegative([3]int64{tolerance, -answer, correct}, exponents)
}
