package datadir

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/tollgate-relay/tollgate/internal/core/level"
	"github.com/tollgate-relay/tollgate/internal/core/membership"
)

// LevelPrefix begins the name of an empty file for each level that the folder has risen to.
// Its formats stay when rosters.json is deleted or damaged, so their level must too.
const LevelPrefix = "level."

// ReadLevel returns the highest level whose formats a folder may hold, without opening it.
func ReadLevel(path string) level.Level {
	reached := membership.LevelOn(ReadRosters(path))
	entries, _ := os.ReadDir(path) // a folder that cannot be read does not open either
	for _, entry := range entries {
		text, marks := strings.CutPrefix(entry.Name(), LevelPrefix)
		if marked, err := strconv.ParseUint(text, 10, 8); marks && err == nil {
			reached = max(reached, level.Level(marked))
		}
	}
	return reached
}

// raiseLevel leaves the syncing of the name to the next seal.
func (d *Dir) raiseLevel(to level.Level) error {
	if to <= max(d.level, level.Unnamed) {
		return nil
	}
	err := d.replace(fmt.Sprint(LevelPrefix, to), nil)
	if err == nil {
		d.level = to
	}
	return err
}
