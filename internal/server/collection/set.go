package collection

var setCommands = []Command{
	{"sadd", writes, 2, many, addMembers},
	{"srem", writes, 2, many, deleting(setKind)},
	{"spop", writes, 1, many, popMembers},
	{"smove", writes, 3, 3, moveMember},
	{"scard", reads, 1, 1, counting(setKind)},
	{"sismember", reads, 2, 2, lookingUp(setKind, false, presence)},
	{"smismember", reads, 2, many, lookingUp(setKind, true, presence)},
	{"srandmember", reads, 1, many, drawing(setKind, "")},
	{"sscan", reads, 2, many, scanning(setKind)},
	{"smembers", reads, 1, 1, combiningSets(intersection)},
	{"sinter", reads, 1, many, combiningSets(intersection)},
	{"sunion", reads, 1, many, combiningSets(union)},
	{"sdiff", reads, 1, many, combiningSets(difference)},
	{"sinterstore", writes, 2, many, combiningSets(intersection)},
	{"sunionstore", writes, 2, many, combiningSets(union)},
	{"sdiffstore", writes, 2, many, combiningSets(difference)},
	{"sintercard", reads, 2, many, countCommonMembers},
}

func addMembers(c *call, args [][]byte) Reply {
	s, added := c.members(args[0], setKind), 0
	for _, member := range args[1:] {
		added += countOf(!s.has(member) && s.put(member, nil))
	}
	return added
}

func popMembers(c *call, args [][]byte) Reply {
	c.need(len(args) <= 2, errSyntax)
	count := 1
	if len(args) == 2 {
		count = c.atLeast(0, args[1], errNegative)
	}
	s := c.members(args[0], setKind)
	popped := s.draw(count, false)
	for _, member := range popped {
		s.delete(member.([]byte))
	}
	if len(args) == 1 {
		return firstOrNil(popped)
	}
	return Set(popped)
}

func moveMember(c *call, args [][]byte) Reply {
	from, member := c.members(args[0], setKind), args[2]
	if from.len() == 0 {
		return false
	}
	to, found := c.members(args[1], setKind), from.has(member)
	if found && from != to {
		from.delete(member)
		if !to.has(member) {
			to.put(member, nil)
		}
	}
	return found
}

// combiningSets stores its result under the first key if the command writes.
func combiningSets(op operation) routine {
	return func(c *call, args [][]byte) Reply {
		result := c.combine(op, c.operands(args[countOf(c.command.Writes):], setKind), nil, many)
		if c.command.Writes {
			s := members{c, c.Replace(args[0], setKind)}
			for _, e := range result {
				s.put(e.member, nil)
			}
			return len(result)
		}
		return Set(itemsOf(sortByScore(result), false))
	}
}

func countCommonMembers(c *call, args [][]byte) Reply {
	n := c.atLeast(1, args[0], errNoKeys)
	c.need(n < len(args), Error("ERR Number of keys can't be greater than number of args"))
	limit := c.limitOfCount(args[n+1:])
	return len(c.combine(intersection, c.operands(args[1:n+1], setKind), nil, limit))
}
