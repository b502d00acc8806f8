//go:build linux

package main

func rules() {}
func scan()  {}
