package quota

import "sync"

// A Share is a part of the budget for what connections keep while they are idle, which no sweep takes back.
// A party may have no more of it than it leaves, and what fits a connection's allowance does not count.
// The zero Share is ready for use, and it is safe for concurrent use.
type Share struct {
	mu      sync.Mutex
	all     int64
	ofParty map[uint32]int64
}

// sharesOfBudget is how many of them would make the budget.
const sharesOfBudget = 8

// Most returns what one party can have at most.
func (*Share) Most(a *Account) int {
	return max(int(a.pool.limits.Bytes/sharesOfBudget/2), AllowanceBytes-1)
}

// Take reports whether a may keep so many bytes, which it must hold too. If so, it must call giveBack in the end.
func (s *Share) Take(a *Account, bytes int) (giveBack func(), ok bool) {
	if bytes < AllowanceBytes {
		return func() {}, true
	}
	party, more := a.PartyID(), int64(bytes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ofParty[party]+more > a.pool.limits.Bytes/sharesOfBudget-s.all-more {
		return nil, false
	}
	s.add(party, more)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.add(party, -more)
	}, true
}

func (s *Share) add(party uint32, bytes int64) {
	if s.ofParty == nil {
		s.ofParty = map[uint32]int64{}
	}
	s.all, s.ofParty[party] = s.all+bytes, s.ofParty[party]+bytes
	if s.ofParty[party] == 0 {
		delete(s.ofParty, party)
	}
}
