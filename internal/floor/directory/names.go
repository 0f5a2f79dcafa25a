package directory

import (
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// apostrophes holds the characters that keyboards give for the one in Uzbek's O‘.
var apostrophes = strings.NewReplacer("‘", "'", "’", "'", "ʻ", "'", "ʼ", "'", "`", "'")

var separators = strings.NewReplacer(" ", "", "'", "")

// FoldClassName is equal for names that differ only in letter case, spaces, apostrophes or Unicode normalization.
func FoldClassName(name string) string { return separators.Replace(normalizeClassName(name)) }

// normalizeClassName keeps one form of each apostrophe and run of spaces. Log entries of format 3 compare names by it.
func normalizeClassName(name string) string {
	return strings.Join(strings.Fields(apostrophes.Replace(cases.Fold().String(norm.NFKC.String(name)))), " ")
}
