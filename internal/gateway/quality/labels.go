package quality

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	useragent "github.com/medama-io/go-useragent"
	"github.com/oschwald/maxminddb-golang/v2"
)

// This file derives a record's carrier, city and browser from its request. No record has a whole address or the header's own text.

const (
	// Without a database, a carrier is a prefix of the size that registries allocate, and a city the smallest prefix that is routed.
	carrierIPv4BitCount, carrierIPv6BitCount = 16, 32
	cityIPv4BitCount, cityIPv6BitCount       = 24, 48

	maxLabelLength = 80
	// maxUserAgentSize exceeds the header of every browser. The rest of a longer one is ignored.
	maxUserAgentSize = 512
	unknownLabel     = "unknown"
)

// getUserAgentParser builds the parser's trie at the first report.
var getUserAgentParser = sync.OnceValue(useragent.NewParser)

// addressDatabase is a loaded MaxMind DB file.
type addressDatabase struct {
	path       string
	modifiedAt time.Time
	reader     *maxminddb.Reader
}

// labeler names the networks of addresses. The zero value has no database. It is safe for concurrent use.
type labeler struct {
	databases atomic.Pointer[[]addressDatabase]
}

func (l *labeler) getDatabases() []addressDatabase {
	return *cmp.Or(l.databases.Load(), new([]addressDatabase))
}

// loadDatabases reads those of paths that are new or have changed. A file that has become unreadable keeps its earlier content.
func (l *labeler) loadDatabases(paths []string) (failure error) {
	previous, databases := l.getDatabases(), []addressDatabase{}
	for _, path := range paths {
		database := addressDatabase{path: path}
		if index := slices.IndexFunc(previous, func(d addressDatabase) bool { return d.path == path }); index >= 0 {
			database = previous[index]
		}
		if err := database.readIfChanged(); err != nil {
			failure = errors.Join(failure, fmt.Errorf("%s: %w", path, err))
		}
		if database.reader != nil {
			databases = append(databases, database)
		}
	}
	l.databases.Store(&databases)
	return failure
}

// readIfChanged copies the file into memory, because the process would crash if a mapped file were overwritten.
func (d *addressDatabase) readIfChanged() error {
	info, err := os.Stat(d.path)
	if err != nil || d.reader != nil && info.ModTime().Equal(d.modifiedAt) {
		return err
	}
	data, err := os.ReadFile(d.path)
	if err != nil {
		return err
	}
	reader, err := maxminddb.OpenBytes(data)
	if err == nil {
		d.reader, d.modifiedAt = reader, info.ModTime()
	}
	return err
}

// placeNames is a city or a subdivision in a database.
type placeNames struct {
	Names struct {
		English string `maxminddb:"en"`
	} `maxminddb:"names"`
}

// addressEntry has the fields of the ASN, ISP and City databases of MaxMind, whose layout DB-IP's share.
type addressEntry struct {
	ISP          string       `maxminddb:"isp"`
	Organization string       `maxminddb:"autonomous_system_organization"`
	City         placeNames   `maxminddb:"city"`
	Subdivisions []placeNames `maxminddb:"subdivisions"`
	Country      struct {
		Code string `maxminddb:"iso_code"`
	} `maxminddb:"country"`
}

// describeCity adds the subdivision and the country, because cities share names.
func (e *addressEntry) describeCity() string {
	if e.City.Names.English == "" {
		return ""
	}
	parts := []string{e.City.Names.English, "", e.Country.Code}
	if len(e.Subdivisions) > 0 {
		parts[1] = e.Subdivisions[0].Names.English
	}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), ", ")
}

// describeAddress takes each name from the first database that has it, and otherwise uses a prefix of address.
func (l *labeler) describeAddress(address netip.Addr) (carrier, city string) {
	if address = address.Unmap().WithZone(""); !address.IsValid() {
		return unknownLabel, unknownLabel
	}
	for _, database := range l.getDatabases() {
		var entry addressEntry
		// An entry with another layout counts as a missing one.
		if database.reader.Lookup(address).Decode(&entry) == nil {
			carrier, city = cmp.Or(carrier, entry.ISP, entry.Organization), cmp.Or(city, entry.describeCity())
		}
	}
	carrierBitCount, cityBitCount := carrierIPv6BitCount, cityIPv6BitCount
	if address.Is4() {
		carrierBitCount, cityBitCount = carrierIPv4BitCount, cityIPv4BitCount
	}
	return cmp.Or(cleanLabel(carrier), netip.PrefixFrom(address, carrierBitCount).Masked().String()),
		cmp.Or(cleanLabel(city), netip.PrefixFrom(address, cityBitCount).Masked().String())
}

// cleanLabel returns the first maxLabelLength printable characters of text.
func cleanLabel(text string) string {
	characters := slices.DeleteFunc([]rune(text), func(character rune) bool { return !unicode.IsPrint(character) })
	return string(characters[:min(len(characters), maxLabelLength)])
}

// describeBrowser returns a name such as "Chrome 120 on Android". Only the number comes from userAgent, and the words from the parser.
func describeBrowser(userAgent string) string {
	if strings.HasPrefix(userAgent, "Go-http-client/") {
		return "Go client"
	}
	agent := getUserAgentParser().Parse(userAgent[:min(len(userAgent), maxUserAgentSize)])
	name := cmp.Or(string(agent.Browser()), unknownLabel)
	if version, err := strconv.ParseUint(agent.BrowserVersionMajor(), 10, 9); err == nil && agent.Browser() != "" {
		name = fmt.Sprint(name, " ", version)
	}
	if agent.OS() != "" {
		name += " on " + string(agent.OS())
	}
	return name
}
