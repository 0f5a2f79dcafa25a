package quizfile

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"zuhra.academy/classroom/internal/api"
)

func readSamples(tb testing.TB) (samples []string) {
	for _, name := range []string{"moodle.gift", "typed.gift", "typed.json"} {
		data, err := os.ReadFile("testdata/" + name)
		if err != nil {
			tb.Fatal(err)
		}
		samples = append(samples, string(data))
	}
	return samples
}

func TestEveryFormOfAFileYieldsTheSameQuizzes(t *testing.T) {
	expected := []api.PreparedQuiz{
		{Kind: "single", Text: `Find \(E_k\) if v < c:`, Options: []string{`\(mv\)`, `\(\frac{1}{2}mv^2\)`}, Correct: "B", Penalty: 0.25},
		{Kind: "multiple", Text: "Какие из величин — векторы?", Options: []string{"сила", "масса", "скорость"}, Correct: "AC"},
		{Kind: "numeric", Text: "g in N/kg?", Correct: "9.81", Tolerance: "0.05"},
	}
	for index := range expected {
		expected[index].Marks, expected[index].DurationSeconds = 1, 60
	}
	for sampleIndex, sample := range readSamples(t) {
		windows := strings.ReplaceAll(sample, "\n", " \r\n")
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
		for formIndex, file := range []string{sample, "\ufeff" + windows, wide, "\r\r" + strings.ReplaceAll(sample, "\n", "\r")} {
			if list, err := ParseFile([]byte(file), false); err != nil || !reflect.DeepEqual(list.Quizzes, expected) {
				t.Errorf("sample %d in form %d yields %+v, %v", sampleIndex, formIndex, list, err)
			}
		}
	}
}

// describeFile returns the error of file, or its first quiz.
func describeFile(file string) string {
	list, err := ParseFile([]byte(file), false)
	if err != nil {
		return "error: " + err.Error()
	}
	quiz := list.Quizzes[0]
	return fmt.Sprintf("%s|%s|%s|%s|%s.", quiz.Kind, quiz.Text, strings.Join(quiz.Options, ";"), quiz.Correct, quiz.Tolerance)
}

func TestQuestionsAreReadOrRefusedWithTheirCause(t *testing.T) {
	for _, test := range [][2]string{
		{`Light is a wave.{true#no#yes}`, "single|Light is a wave.|True;False|A|."},
		{`::Only a title::{F}`, "single|Only a title|True;False|B|."},
		{`The unit is {~J =N} for force.`, "single|The unit is _____ for force.|J;N|B|."},
		{`If $\nu = \frac{c}{2}$,\nthen? {=$x=1$ ~$\neq$}`, "single|If $\\nu = \\frac{c}{2}$,\nthen?|$x=1$;$\\neq$|A|."},
		{`Is $ \frac{1}{2} $ less? {=$ x = 1 $ ~$ x^2 > 0 $}`, `single|Is $ \frac{1}{2} $ less?|$ x = 1 $;$ x^2 > 0 $|A|.`},
		{`5 $ or 6 $? {=5 $ ~6 $}`, "single|5 $ or 6 $?|5 $;6 $|A|."},
		{`Price? {=$5~$10}`, "single|Price?|$5;$10|A|."},
		{`[html]Is a<b and c>d? {=1\=1 ~\#2}`, "single|Is a<b and c>d?|1=1;#2|A|."},
		{`10<sup>2</sup>? {#1e2:2%}`, `numeric|10\({}^{\text{2}}\)?||100|2.`},
		{`h? {#6.6e-34..6.7e-34}`, "numeric|h?||6.65e-34|5e-36."},
		{"a? {T}\n\nb? {=x =y}\n\nc? {}", "error: line 3: an essay, a short answer or a matching question is not supported; line 5"},
		{"Physics test\n\na? {T}", "error: line 1: a text without answers"},
		{`a? {=x ~%50%y ~z}`, "150% (partial credit"},
		{`a? {=x ~y = 2}`, `an "=" that should be "\="`},
		{`a? {#=1:0 =%50%1:2}`, "exactly one answer for full marks"},
		{`[html]<p><img src\="a.png"></p>{T}`, "<img> is not supported"},
		{"a? {T}\nb? {F}", "line 1: it has a second pair of braces"},
		{"\n\na? {=x ~y", `line 3: its answers lack`},
		{`a? {~x ~y}`, "no option is correct"},
		{`a? {#1,234}`, "the comma is ambiguous"},
		{`a? {#2..1}`, "not negative"},
		{"a? {T}\n\n\xf1\xe8 {T}", "line 3 is not valid UTF-8"},
		{"// nothing", "no question"},
		{strings.Repeat("x", 940) + "{T}", "949 bytes, expected at most 940"},
		{strings.Repeat("a? {T}\n\n", 201), "more than 200"},
		{`{"quizzes": [{"kind": "poll", "text": "a", "options": [1, true]}]}`, "poll|a|1;true||."},
		{`[{"text": "a", "options": [2, 4], "correct": 2}]`, "can mean option B or A"},
		{`[{"text": "a", "options": ["x", "y"], "correct": 0}]`, "a number from 1 to 2"},
		{`[{"text": "a", "options": ["x", "y"], "correct": "C"}]`, "C is not among its 2 options"},
		{`[{"text": "a", "options": ["x", "y"]}]`, `quiz 1: expected either a value in "correct"`},
		{`[{"text": "a", "correct": 1, "margin": 1}]`, `unknown field "margin"`},
		{`[{"text": "a", "correct": 1, "marks": 0}]`, "from 0.01 to 100"},
		{`[{"text": "$2\times 3$", "correct": 6}]`, "single backslash"},
		{"[{\"text\": \"a\",\n}]", "line 2 is not valid JSON"},
		{"// Physics\n[{}]", "line 1 is not valid JSON"},
		{`[{"text": "a", "options": ["x", "y"], "correct": [1, 1, 1, 1, 1, 1, 1]}]`, "7 values, expected at most 6"},
		{`{"questions": []}`, "expected an array of quizzes"},
	} {
		if actual := describeFile(test[0]); !strings.Contains(actual, test[1]) {
			t.Errorf("file %.80q yields %q, expected %q", test[0], actual, test[1])
		}
	}
}

func TestQuestionsBeyondALimitAreSkipped(t *testing.T) {
	list, err := ParseFile([]byte(strings.Repeat("x", 940)+"{T}\n\na? {=1 ~2 ~3 ~4 ~5 ~6 ~7}\n\nb? {T}"), true)
	if err != nil || len(list.Quizzes) != 1 || len(list.Skipped) != 2 {
		t.Errorf("the file yields %+v, %v; expected one quiz and two skipped questions", list, err)
	}
}

func TestEscapedTextSurvivesGIFT(t *testing.T) {
	escaper := strings.NewReplacer(`\`, `\\`, "~", `\~`, "=", `\=`, "#", `\#`, "{", `\{`, "}", `\}`, ":", `\:`)
	pieces := []string{`\`, `\(`, `\)`, `\nu`, "$", "$$", "~", "=", "#", "{", "}", "::", " ", "5", "x", "<b>", "я"}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawText := func() string {
			text := "a"
			for range random.IntN(8) {
				text += pieces[random.IntN(len(pieces))]
			}
			return text + "z"
		}
		text, wrong, right := drawText(), drawText(), drawText()
		file := fmt.Sprintf("::t::[plain]%s{\n~%s\n=%s\n}", escaper.Replace(text), escaper.Replace(wrong), escaper.Replace(right))
		if actual, expected := describeFile(file), fmt.Sprintf("single|%s|%s;%s|B|.", text, wrong, right); actual != expected {
			t.Fatalf("seed %d: file %s yields %s, expected %s", seed, file, actual, expected)
		}
	}
}

func FuzzReplyIsAFileWithTheSameQuizzes(f *testing.F) {
	for _, sample := range readSamples(f) {
		f.Add([]byte(sample))
	}
	f.Add([]byte(`[{"text": "a", "options": ["B", "A", "AB"], "correct": [1, 2], "page": 0, "duration_seconds": 0}]`))
	f.Add([]byte("Given:\nu = 5\tto 6 {#1}"))
	f.Fuzz(func(t *testing.T, file []byte) {
		list, err := ParseFile(file, true)
		if err != nil {
			return
		}
		reply, _ := json.Marshal(list)
		if again, err := ParseFile(reply, false); err != nil || !reflect.DeepEqual(again.Quizzes, list.Quizzes) {
			t.Errorf("reply %s yields %+v, %v", reply, again, err)
		}
	})
}
