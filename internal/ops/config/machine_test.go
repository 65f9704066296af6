package config

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRelaysOnOneHostAreCounted(t *testing.T) {
	members := []Member{
		{Address: "a:1"}, {Address: "a:2"}, {Address: "b:1"},
		{Address: "nat:1", LocalAddress: "10.0.0.1:1"}, {Address: "nat:2", LocalAddress: "10.0.0.2:1"},
	}
	for i, want := range []int{2, 2, 1, 1, 1} {
		assert.Equal(t, want, (&Setup{Roster: &Roster{Relays: members}, Self: members[i]}).RelaysOnMachine())
	}
}
