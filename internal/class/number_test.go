package class

import (
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func TestParseNumberTakesWhatStudentsType(t *testing.T) {
	for expected, texts := range map[string][]string{
		"9.81":      {"9,81", " +09.810 ", "٩٫٨١", "۹.۸۱", "९.८१", "৯,৮১", "௯.௮௧", "９．８１", "981e-2", "0,981 × 10^1"},
		"-0.5":      {"-.5", "−0,500", "\u200f-٠،٥"},
		"0":         {"-0", "0,000", "0e500"},
		"1234.567":  {"1234,567"},
		"1200000":   {"1.2E6", "1200000."},
		"6.626e-34": {"6,626e-34", "6.626x10^-34", "662.6*10^−36"},
		"3e8":       {"300000000"},
	} {
		for _, text := range append(texts, expected) {
			if number, err := ParseNumber(text); err != nil || number.FormatText() != expected {
				t.Errorf("ParseNumber(%q) = %s, %v, expected %s", text, number.FormatText(), err, expected)
			}
		}
	}
	for expected, texts := range map[error][]string{
		ErrNumber: {
			"", ".", "-", "--1", "-+1", "1 2", "1.234,5", "1,234.5", "1,23,456", "9.8 m", "1/2", "2x3", "1e", "NaN", "0x10", "10²",
		},
		ErrAmbiguousNumber: {"1,234", "-123,000"},
		ErrNumberRange:     {"1.000000000001", "1e100", "1e-100", strings.Repeat("0", maxNumberSize+1)},
	} {
		for _, text := range texts {
			if number, err := ParseNumber(text); !errors.Is(err, expected) {
				t.Errorf("ParseNumber(%q) = %s, %v, expected the error %q", text, number.FormatText(), err, expected)
			}
		}
	}
}

func TestToleranceMatchesRationalArithmetic(t *testing.T) {
	random, boundaryCount := rand.New(rand.NewPCG(1, 0)), 0
	for index := range 60_000 {
		limit, maxPower := []int64{12, 300, mantissaLimit}[index%3], []int{1, 14, 80}[index/3%3]
		drawNumber := func(minimum int64) (Choice, *big.Rat) {
			text := fmt.Sprintf("%de%d", minimum+random.Int64N(limit-minimum), random.IntN(2*maxPower)-maxPower)
			number, err := ParseNumber(text)
			if err != nil {
				t.Fatal(text, err)
			}
			value, _ := new(big.Rat).SetString(text)
			return number, value
		}
		answer, distance := drawNumber(1 - limit)
		correct, correctValue := drawNumber(1 - limit)
		tolerance, toleranceValue := drawNumber(0)
		order := distance.Abs(distance.Sub(distance, correctValue)).Cmp(toleranceValue)
		if results := (QuizResults{Correct: correct, Tolerance: tolerance}); results.IsCorrect(answer) != (order <= 0) {
			t.Fatalf("IsCorrect(%s) is %t for %s ± %s", answer.FormatText(), order > 0, correct.FormatText(), tolerance.FormatText())
		} else if order == 0 {
			boundaryCount++
		}
	}
	if boundaryCount < 50 {
		t.Errorf("%d answers are at exactly the tolerance, expected at least 50", boundaryCount)
	}
}

func TestEveryKindOfQuizSurvivesEncoding(t *testing.T) {
	// maxBodySize is wire.MaxBodySize.
	const maxBodySize, maxSequence = 1000, 1<<32 - 1
	number, options := packNumber(false, mantissaLimit-1, maxExponent), strings.Fields(strings.Repeat(strings.Repeat("o", 130)+" ", 6))
	for _, request := range []Request{
		{Quiz: &Quiz{Options: options, Marks: MaxMarks, Penalty: MaxMarks}, Choice: 6},
		{Quiz: &Quiz{Kind: QuizMultiple, Options: options, Marks: MaxMarks, Penalty: MaxMarks}, Choice: SelectOptions(1, 6)},
		{Quiz: &Quiz{Kind: QuizNumeric, Marks: MaxMarks, Penalty: MaxMarks}, Choice: number, Tolerance: number},
		{Quiz: &Quiz{Kind: QuizPoll, Options: options}},
	} {
		request.Kind, request.Quiz.Duration = RequestOpenQuiz, MaxQuizDuration
		request.Sequence, request.Attempt, request.After, request.Oldest = maxSequence, maxSequence, maxSequence-1, maxSequence-1
		request.Quiz.Text = strings.Repeat("t", MaxQuizSize-130*len(request.Quiz.Options))
		encoded := AppendRequest(nil, &request)
		if decoded, err := DecodeRequest(encoded); err != nil || !reflect.DeepEqual(decoded, request) || len(encoded) > maxBodySize {
			t.Errorf("kind %d takes %d bytes, and is decoded as %+v, %v", request.Quiz.Kind, len(encoded), decoded, err)
		}
		prompts := Prompts{Quiz: QuizState{ID: 1, Quiz: *request.Quiz, Results: QuizResults{Correct: request.Choice}}}
		if results := &prompts.Quiz.Results; results.HasTotals() {
			results.Tolerance, results.Totals = request.Tolerance, QuizTotals{300, 200}
		}
		if decoded, err := DecodePrompts(appendPrompts(nil, &prompts)); err != nil || !reflect.DeepEqual(decoded, prompts) {
			t.Errorf("the prompts of kind %d are decoded as %+v, %v", request.Quiz.Kind, decoded, err)
		}
	}
}

func FuzzChoiceText(f *testing.F) {
	f.Add("-٩,٨١e-20", uint64(SelectOptions(1, 3)))
	f.Add("a, c", uint64(packNumber(true, 981, 7)))
	f.Fuzz(func(t *testing.T, text string, value uint64) {
		for _, kind := range []QuizKind{QuizSingle, QuizMultiple, QuizNumeric} {
			quiz := Quiz{Kind: kind, Options: make([]string, MaxOptionCount)}
			parsed, err := ParseChoice(kind, text)
			if (err == nil) != quiz.AcceptsChoice(parsed) {
				t.Errorf("ParseChoice(%d, %q) = %d, %v", kind, text, parsed, err)
			}
			for _, choice := range []Choice{parsed, Choice(value)} {
				if again, err := ParseChoice(kind, choice.FormatText()); quiz.AcceptsChoice(choice) && again != choice {
					t.Errorf("choice %d has the text %q, which is parsed as %d, %v", choice, choice.FormatText(), again, err)
				}
			}
		}
	})
}
