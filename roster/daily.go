package roster

import (
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/record"
)

const (
	// DefaultDailyMB lets nine seats carry 2,000 writes a second without end. The executor's results depend on it, so
	// only a new revision of the rules may change it.
	DefaultDailyMB = 6400
	// LeastDailyMB guards against a typing error in the roster. An overdrawn lane carries nothing, not even the change
	// of roster that would correct the error.
	LeastDailyMB = 1000

	// dailyTag is that of the extension which holds Rules.DailyMB. It is odd, since no reader needs the rule.
	dailyTag = 1
)

// DailyBytes returns what each seat may add to a shard's ledger in a day, or 0 if that is not bounded, as it is not before Revision3.
func (r Rules) DailyBytes() uint64 {
	switch {
	case r.Revision < Revision3:
		return 0
	case r.DailyMB == 0:
		return DefaultDailyMB * 1e6
	}
	return uint64(r.DailyMB) * 1e6
}

// dailyIn returns the Rules.DailyMB that a roster's extensions state. A malformed value counts as none, since readers
// accept any bytes there.
func dailyIn(x record.Extensions) (megabytes int) {
	if codec.Decode(x.Get(dailyTag), codec.Func(func(c *codec.Codec) { c.Int(&megabytes) })) != nil {
		return 0
	}
	return megabytes
}

// withDaily returns extensions that state a Rules.DailyMB.
func withDaily(x record.Extensions, megabytes int) record.Extensions {
	switch megabytes {
	case dailyIn(x):
		return x
	case 0:
		return x.With(dailyTag, nil)
	}
	return x.With(dailyTag, codec.Append(nil, codec.Func(func(c *codec.Codec) { c.Int(&megabytes) })))
}
