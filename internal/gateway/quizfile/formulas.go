package quizfile

import (
	"regexp"
	"slices"
	"strings"
)

// formulaSource is FORMULA_PATTERN of web/src/page/quiz/formulas.ts. No formula contains its own opening delimiter, which keeps a
// search linear. The digit stands for that pattern's lookahead.
const formulaSource = `\\\((?:[^\\]|\\[^(])+?\\\)|\\\[(?:[^\\]|\\[^[])+?\\\]|\$\$[^$]+\$\$|` +
	`\$(?:[^\s$.,;:?!)]|\.\d)(?:[^$\n]*[^\s$])?\$\d?|` +
	`\$ (?:[^$\n]*(?:\\[A-Za-z]|\^)| *\d*[A-Za-z] ?[=<>_+])[^$\n]* \$\d?`

var (
	leadingFormulaPattern = regexp.MustCompile(`^(?:` + formulaSource + `)`)
	leadingWordPattern    = regexp.MustCompile(`^[A-Za-z]+`)
	// lostCommandPattern matches what an escape leaves of a TeX command such as \frac, \tan or \ne.
	lostCommandPattern = regexp.MustCompile(`[\x08\f\r\t\n][A-Za-z]+`)
	// lineFeedCommands are the renderer's commands that start like the escape of a line feed.
	lineFeedCommands = strings.Fields(`nLeftarrow nLeftrightarrow nRightarrow nVDash nVdash nabla natnums natural ncong ne nearrow neg
		negmedspace negthickspace negthinspace neq newcommand newline nexists ng ngeq ngeqq ngeqslant ngtr ni nleftarrow nleftrightarrow
		nleq nleqq nleqslant nless nmid nobreak nobreakspace noexpand nolimits nonumber norm normalsize not notag notin notni nparallel
		nprec npreceq nrightarrow nshortmid nshortparallel nsim nsubset nsubseteq nsubseteqq nsucc nsucceq nsupset nsupseteq nsupseteqq
		ntriangleleft ntrianglelefteq ntriangleright ntrianglerighteq nu nvDash nvdash nwarrow`)
	// twoLetterCommands are the renderer's commands of that length, and numberSetCommands those of one letter that formulas use.
	twoLetterCommands = strings.Fields("Im Mu Nu Pi Pr Re Xi bf bm ce ge gg gt in it le lg ll ln lt mp mu ne ni nu pi pm pu rm tg to wp xi")
	numberSetCommands = []string{"N", "R", "Z"}
	escapeLetters     = map[byte]string{'\b': "b", '\f': "f", '\r': "r", '\t': "t", '\n': "n"}
)

// getLeadingFormula returns the formula that text starts with, or "".
func getLeadingFormula(text string) string {
	if !strings.HasPrefix(text, "$") && !strings.HasPrefix(text, `\`) {
		return ""
	}
	formula := leadingFormulaPattern.FindString(text)
	if strings.HasPrefix(formula, "$") && !strings.HasSuffix(formula, "$") {
		return ""
	}
	return formula
}

// markFormulas reports for each byte of text whether the page renders it as a part of a formula.
func markFormulas(text string) []bool {
	isInFormula := make([]bool, len(text))
	for index := 0; index < len(text); {
		length := len(getLeadingFormula(text[index:]))
		for offset := range length {
			isInFormula[index+offset] = true
		}
		index += max(length, 1)
	}
	return isInFormula
}

func startsWithLineFeedCommand(text string) bool {
	return slices.Contains(lineFeedCommands, leadingWordPattern.FindString(text))
}

// startsWithCommand is false if text starts with no word, or with one or two variables.
func startsWithCommand(text string) bool {
	word := leadingWordPattern.FindString(text)
	return len(word) > 2 || slices.Contains(twoLetterCommands, word)
}

// findLostCommand returns a TeX command whose backslash and first letter are a control character in text, or "".
func findLostCommand(text string) string {
	restoreCommand := func(match string) string { return `\` + escapeLetters[match[0]] + match[1:] }
	// A formula between single dollar signs has no line feed, and starts with no tab.
	isInFormula := markFormulas(lostCommandPattern.ReplaceAllStringFunc(text, func(match string) string {
		if match[0] == '\n' && !startsWithLineFeedCommand("n"+match[1:]) {
			return match
		}
		return "x" + match[1:]
	}))
	for _, bounds := range lostCommandPattern.FindAllStringIndex(text, -1) {
		command, control := restoreCommand(text[bounds[0]:bounds[1]]), text[bounds[0]]
		// A tab at the start of a line indents it.
		isIndentation := strings.HasSuffix(strings.TrimRight(text[:bounds[0]], "\t "), "\n")
		// With inner spaces, the page renders no formula, but its author has meant one.
		isInMath := isInFormula[bounds[0]] || strings.Count(text[:bounds[0]], "$")%2 == 1 && strings.Contains(text[bounds[0]:], "$")
		switch {
		case control == '\n' && isInMath && startsWithLineFeedCommand(command[1:]),
			control == '\t' && (isInMath && !isIndentation || command == `\times` || command == `\theta`),
			control != '\n' && control != '\t':
			return command
		}
	}
	return ""
}
