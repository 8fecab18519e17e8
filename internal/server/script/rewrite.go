package script

import (
	"fmt"
	"strconv"

	"github.com/yuin/gopher-lua/ast"
)

// The names of machine.ops, in their order. No script can spell them.
const opConcat, opSet, opKey, opMade, opSpread, opNumber = "(concat)", "(set)", "(key)", "(made)", "(spread)", "(number)"

// maxDepth bounds the recursion of the compiler, and of all else that follows a script's nesting.
const maxDepth = 500

// rewrite returns a chunk that takes the ops, and returns the script as a function. It changes these:
//
//	a .. b              (concat)(a, b)
//	t[k] = v            (set)(t, k, v)
//	{[k] = v}           (made)({[(key)(k)] = v})
//	{f()}               (made)({(spread)(f())})
//	function() end      (made)(function() end)
//	a + 1               (number)(a) + 1
func rewrite(chunk []ast.Stmt) []ast.Stmt {
	script := &ast.FunctionExpr{ParList: &ast.ParList{HasVargs: true}, Stmts: new(rewriter).block(chunk)}
	return []ast.Stmt{
		&ast.LocalAssignStmt{Names: []string{opConcat, opSet, opKey, opMade, opSpread, opNumber}, Exprs: []ast.Expr{&ast.Comma3Expr{}}},
		&ast.ReturnStmt{Exprs: []ast.Expr{script}},
	}
}

type rewriter struct{ depth int }

func (r *rewriter) enter() (leave func()) {
	r.depth++
	if r.depth > maxDepth {
		panic("chunk has too many syntax levels")
	}
	return func() { r.depth-- }
}

// at gives a new node the lines of the one that it stands for.
func at[N ast.PositionHolder](old ast.PositionHolder, node N) N {
	node.SetLine(old.Line())
	node.SetLastLine(old.LastLine())
	return node
}

// call returns a call of an op, in which each argument has one value.
func call(op string, args ...ast.Expr) *ast.FuncCallExpr {
	switch last := args[len(args)-1].(type) {
	case *ast.FuncCallExpr:
		last.AdjustRet = true
	case *ast.Comma3Expr:
		last.AdjustRet = true
	}
	return at(args[0], &ast.FuncCallExpr{Func: at(args[0], &ast.IdentExpr{Value: op}), Args: args, AdjustRet: true})
}

func do(op string, args ...ast.Expr) ast.Stmt {
	return at(args[0], &ast.FuncCallStmt{Expr: call(op, args...)})
}

func (r *rewriter) block(stmts []ast.Stmt) (rewritten []ast.Stmt) {
	defer r.enter()()
	for _, stmt := range stmts {
		rewritten = append(rewritten, r.stmt(stmt)...)
	}
	return rewritten
}

func (r *rewriter) stmt(stmt ast.Stmt) []ast.Stmt {
	switch s := stmt.(type) {
	case *ast.AssignStmt:
		stmt = r.assignment(s)
	case *ast.LocalAssignStmt:
		if len(s.Names) == 1 && len(s.Exprs) == 1 {
			if f, isFunction := s.Exprs[0].(*ast.FunctionExpr); isFunction { // Only in this form can it call itself.
				f.Stmts = r.block(f.Stmts)
				return []ast.Stmt{s, do(opMade, at(s, &ast.IdentExpr{Value: s.Names[0]}))}
			}
		}
		r.each(s.Exprs)
	case *ast.FuncDefStmt:
		target := s.Name.Func
		if target == nil {
			target = at(s, &ast.AttrGetExpr{Object: s.Name.Receiver, Key: at(s, &ast.StringExpr{Value: s.Name.Method})})
			s.Func.ParList.Names = append([]string{"self"}, s.Func.ParList.Names...)
		}
		stmt = r.assignment(at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{s.Func}}))
	case *ast.FuncCallStmt:
		s.Expr = r.expr(s.Expr)
	case *ast.DoBlockStmt:
		s.Stmts = r.block(s.Stmts)
	case *ast.WhileStmt:
		s.Condition, s.Stmts = r.expr(s.Condition), r.block(s.Stmts)
	case *ast.RepeatStmt:
		s.Condition, s.Stmts = r.expr(s.Condition), r.block(s.Stmts)
	case *ast.IfStmt:
		s.Condition, s.Then, s.Else = r.expr(s.Condition), r.block(s.Then), r.block(s.Else)
	case *ast.NumberForStmt:
		s.Init, s.Limit, s.Step, s.Stmts = r.operand(s.Init), r.operand(s.Limit), r.operand(s.Step), r.block(s.Stmts)
	case *ast.GenericForStmt:
		r.each(s.Exprs)
		s.Stmts = r.block(s.Stmts)
	case *ast.ReturnStmt:
		r.each(s.Exprs)
	case *ast.BreakStmt:
	default:
		panic(fmt.Sprintf("line %d has a statement that Lua 5.1 does not", s.Line()))
	}
	return []ast.Stmt{stmt}
}

// assignment evaluates all of a multiple assignment before it assigns anything.
func (r *rewriter) assignment(s *ast.AssignStmt) ast.Stmt {
	r.each(s.Lhs)
	r.each(s.Rhs)
	if field, isField := s.Lhs[0].(*ast.AttrGetExpr); len(s.Lhs) == 1 && !isField {
		return s
	} else if len(s.Lhs) == 1 && len(s.Rhs) == 1 {
		return do(opSet, field.Object, field.Key, s.Rhs[0])
	}
	targets, values := at(s, &ast.LocalAssignStmt{}), at(s, &ast.LocalAssignStmt{Exprs: s.Rhs})
	declare := func(in *ast.LocalAssignStmt, value ...ast.Expr) ast.Expr {
		name := fmt.Sprintf("(%d)", len(targets.Names)+len(values.Names))
		in.Names, in.Exprs = append(in.Names, name), append(in.Exprs, value...)
		return at(s, &ast.IdentExpr{Value: name})
	}
	stmts := []ast.Stmt{targets, values}
	for _, target := range s.Lhs {
		if field, isField := target.(*ast.AttrGetExpr); isField {
			stmts = append(stmts, do(opSet, declare(targets, field.Object), declare(targets, field.Key), declare(values)))
		} else {
			stmts = append(stmts, at(s, &ast.AssignStmt{Lhs: []ast.Expr{target}, Rhs: []ast.Expr{declare(values)}}))
		}
	}
	if len(targets.Names) == 0 {
		stmts = stmts[1:]
	}
	return at(s, &ast.DoBlockStmt{Stmts: stmts})
}

func (r *rewriter) each(exprs []ast.Expr) {
	for i := range exprs {
		exprs[i] = r.expr(exprs[i])
	}
}

func (r *rewriter) fields(fields []*ast.Field) {
	for i, f := range fields {
		if _, named := f.Key.(*ast.StringExpr); f.Key != nil && !named {
			f.Key = call(opKey, r.expr(f.Key))
		}
		_, isCall := f.Value.(*ast.FuncCallExpr)
		_, isRest := f.Value.(*ast.Comma3Expr)
		f.Value = r.expr(f.Value)
		if (isCall || isRest) && f.Key == nil && i == len(fields)-1 {
			f.Value = at(f.Value, &ast.FuncCallExpr{Func: at(f.Value, &ast.IdentExpr{Value: opSpread}), Args: []ast.Expr{f.Value}})
		}
	}
}

// operand is expr for where a string stands for a number. The library would take "010" for eight.
func (r *rewriter) operand(e ast.Expr) ast.Expr {
	switch e.(type) {
	case nil, *ast.NumberExpr, *ast.ArithmeticOpExpr, *ast.UnaryMinusOpExpr, *ast.UnaryLenOpExpr:
		return r.expr(e)
	}
	return call(opNumber, r.expr(e))
}

func (r *rewriter) expr(expr ast.Expr) ast.Expr {
	defer r.enter()()
	switch e := expr.(type) {
	case *ast.NumberExpr:
		if n, ok := parseNumber(e.Value); ok {
			e.Value = strconv.FormatFloat(n, 'e', -1, 64)
		}
	case *ast.AttrGetExpr:
		e.Object, e.Key = r.expr(e.Object), r.expr(e.Key)
	case *ast.TableExpr:
		r.fields(e.Fields)
		return call(opMade, e, at(e, &ast.NumberExpr{Value: strconv.Itoa(len(e.Fields))}))
	case *ast.FunctionExpr:
		e.Stmts = r.block(e.Stmts)
		return call(opMade, e)
	case *ast.FuncCallExpr:
		e.Func, e.Receiver = r.expr(e.Func), r.expr(e.Receiver)
		r.each(e.Args)
	case *ast.StringConcatOpExpr:
		return call(opConcat, r.expr(e.Lhs), r.expr(e.Rhs))
	case *ast.LogicalOpExpr:
		e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs)
	case *ast.RelationalOpExpr:
		e.Lhs, e.Rhs = r.expr(e.Lhs), r.expr(e.Rhs)
	case *ast.ArithmeticOpExpr:
		e.Lhs, e.Rhs = r.operand(e.Lhs), r.operand(e.Rhs)
	case *ast.UnaryMinusOpExpr:
		e.Expr = r.operand(e.Expr)
	case *ast.UnaryNotOpExpr:
		e.Expr = r.expr(e.Expr)
	case *ast.UnaryLenOpExpr:
		e.Expr = r.expr(e.Expr)
	}
	return expr
}
