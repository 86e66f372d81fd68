package check

import (
	"time"

	"github.com/anishathalye/porcupine"

	. "tidemark/audit/record"
)

// register is one key's contents; the zero value is an absent key.
type register struct {
	value Value
	mod   int64
}

// access is what one request did to one key, all at one instant.
type access struct {
	guard  *int64 // A modification revision that was found equal.
	saw    *register
	stored *register
}

var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		now, a := state.(register), input.(*access)
		if a.guard != nil && *a.guard != now.mod || a.saw != nil && *a.saw != now {
			return false, now
		}
		if a.stored != nil {
			return true, *a.stored
		}
		return true, now
	},
}

func contents(items []Item, key Key) *register {
	for _, item := range items {
		if item.Key == key {
			return &register{item.Value, item.Mod}
		}
	}
	return &register{}
}

// checkLinearizable has porcupine search for an order of the requests on each key. It uses the witnesses only to
// learn which writes of unknown outcome took effect. Order across keys is checkFresh's job. Leased keys and
// Advance are left out, since they also change with no request.
func (c *checker) checkLinearizable(writes []Write) {
	byKey := make([][]porcupine.Operation, Everything.Len())
	add := func(e Exchange, key Key, a *access) {
		byKey[key] = append(byKey[key], porcupine.Operation{Input: a, Call: int64(e.Call), Return: int64(e.Return)})
	}
	for _, w := range writes {
		for key, a := range accessesOf(&w) {
			add(w.Exchange, key, a)
		}
	}
	for _, r := range c.record.Reads {
		if r.Freshness == Consistent && r.Len() == 1 {
			add(r.Exchange, r.From, &access{saw: contents(r.Items, r.From)})
		}
	}
	for key, operations := range byKey {
		if Leased.Has(Key(key)) || Key(key) == Advance || len(operations) == 0 {
			continue
		}
		c.requireOrder(registerModel, operations, Key(key).String())
	}
}

func (c *checker) requireOrder(model porcupine.Model, operations []porcupine.Operation, key string) {
	switch porcupine.CheckOperationsTimeout(model, operations, time.Minute) {
	case porcupine.Illegal:
		c.fail(Linearizable, "the %d requests on %s have no legal order", len(operations), key)
	case porcupine.Unknown:
		c.fail(Conclusive, "porcupine ran out of time on %s", key)
	}
}

func accessesOf(w *Write) map[Key]*access {
	accesses := map[Key]*access{}
	of := func(key Key) *access {
		if accesses[key] == nil {
			accesses[key] = &access{}
		}
		return accesses[key]
	}
	for _, guard := range w.Guards {
		if w.Succeeded {
			of(guard.Key).guard = &guard.Mod
		}
	}
	for i, op := range w.Branch()[:min(len(w.Branch()), len(w.Results))] {
		for key := op.From; key < op.To; key++ {
			a := of(key)
			if a.stored == nil {
				a.saw = contents(w.Results[i], key)
			}
			if op.Verb == Put {
				a.stored = &register{op.Value, w.Revision}
			} else if op.Verb == Delete {
				a.stored = &register{}
			}
		}
	}
	return accesses
}
