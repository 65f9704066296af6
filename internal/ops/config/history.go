package config

import (
	"net/url"
	"regexp"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/ops/config/tomlfile"
	"github.com/tollgate-relay/tollgate/internal/payload/archive"
)

// monthsOrMinutes matches a period whose last unit is m, with no hours before it.
var monthsOrMinutes = regexp.MustCompile(`^(\d+y)?[\d.]+m$`)

func (r *Relay) hasBucket() bool { return strings.Contains(r.Archive, "://") }

// validateHistory checks the settings that say what becomes of old bids.
func (r *Relay) validateHistory(f *tomlfile.File) {
	f.Require(r.Retention.Duration >= 0, "retention", `is negative: use a period like "720h", or leave it out to keep every bid`)
	for _, key := range []string{"retention", "trace_retention"} {
		f.Require(!monthsOrMinutes.MatchString(f.Written(key)), key, `%q could be minutes or months: write days, like "90d", or seconds, like "180s"`, f.Written(key))
	}
	f.Require(r.TraceRetention.Duration == 0 || r.Retention.Duration > 0 && r.TraceRetention.Duration >= r.Retention.Duration,
		"trace_retention", "is shorter than retention, and a bid's trace lasts at least as long as the bid: lengthen it, or set a shorter retention")
	if !r.hasBucket() {
		f.Require(r.ArchiveKeyFile == "", "archive_key_file", "is only for an archive that is a bucket: set archive to its URL")
		return
	}
	u, err := url.Parse(r.Archive)
	ok := err == nil && (u.Scheme == "http" || u.Scheme == "https") && u.Host != "" && u.User == nil && u.RawQuery == "" && strings.Trim(u.Path, "/") != ""
	f.Require(ok, "archive", `is not a bucket's URL: give the server, the bucket and any prefix, like "https://s3.eu-west-1.amazonaws.com/my-bucket/bids"`)
	f.Require(r.ArchiveKeyFile != "", "archive", "is a bucket, and so needs archive_key_file as well")
}

// shelf returns the archive, or nil if there is none. It makes no request.
func (r *Relay) shelf() (shelf archive.Shelf, err error) {
	if r.Archive == "" {
		return shelf, nil
	} else if !r.hasBucket() {
		return archive.Folder(r.Archive), nil
	}
	var key struct {
		ID     string `toml:"access_key_id"`
		Secret string `toml:"secret_access_key"`
		Region string `toml:"region"`
	}
	f, err := readSecret(r.ArchiveKeyFile, &key, "")
	if err != nil {
		return nil, err
	}
	f.Require(key.ID != "", "access_key_id", "missing")
	f.Require(key.Secret != "", "secret_access_key", "missing")
	if err := f.Err(); err != nil {
		return nil, err
	}
	return archive.NewBucket(r.Archive, archive.Key(key))
}
