package quota

import "slices"

// parties is a set of accounts, grouped by who is behind them: an address for guests,
// and a credential for clients. The Pool's lock guards it.
type parties struct {
	byName map[string][]*Account
	byHost map[origin]*int // How many accounts each has.
	count  int
}

// An origin is one host within a party.
type origin struct{ party, host string }

func (s *parties) add(a *Account, party string) {
	if s.byName == nil {
		s.byName, s.byHost = map[string][]*Account{}, map[origin]*int{}
	}
	a.party, a.index = party, len(s.byName[party])
	s.byName[party] = append(s.byName[party], a)
	s.count++
	from := origin{party, a.host}
	if s.byHost[from] == nil {
		s.byHost[from] = new(int)
	}
	a.fromHost = s.byHost[from]
	*a.fromHost++
}

func (s *parties) remove(a *Account) {
	accounts := s.byName[a.party]
	last := len(accounts) - 1
	accounts[a.index], accounts[last].index = accounts[last], a.index
	accounts[last] = nil
	s.byName[a.party] = accounts[:last]
	if last == 0 {
		delete(s.byName, a.party)
	}
	s.count--
	*a.fromHost--
	if *a.fromHost == 0 {
		delete(s.byHost, origin{a.party, a.host})
	}
}

// pick returns the account that comes first in the given order, among those of the
// largest parties. The set must not be empty.
func (s *parties) pick(order func(a, b *Account) int) (first *Account) {
	most := 0
	for _, accounts := range s.byName {
		if len(accounts) < most {
			continue
		}
		if a := slices.MinFunc(accounts, order); len(accounts) > most || order(a, first) < 0 {
			first, most = a, len(accounts)
		}
	}
	return first
}

// where calls match once for each account, and returns those for which it is true.
func (s *parties) where(match func(*Account) bool) (found []*Account) {
	for _, accounts := range s.byName {
		for _, a := range accounts {
			if match(a) {
				found = append(found, a)
			}
		}
	}
	return found
}
