package limits

import (
	"reflect"
	"testing"
)

func TestTheDefaultsPassAndNoneMayBeLeftOut(t *testing.T) {
	defaults := Default()
	if err := defaults.Check(); err != nil {
		t.Fatal(err)
	}
	for field := range reflect.TypeFor[Limits]().Fields() {
		l := Default()
		if reflect.ValueOf(&l).Elem().FieldByName(field.Name).SetZero(); l.Check() == nil {
			t.Errorf("a %s of 0 passes", field.Name)
		}
	}
}
