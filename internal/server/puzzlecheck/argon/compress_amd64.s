//go:build !purego

#include "textflag.h"

// Shuffles that rotate each word right by 24 bits, and by 16.
DATA rotations<>+0(SB)/8, $0x0201000706050403
DATA rotations<>+8(SB)/8, $0x0a09080f0e0d0c0b
DATA rotations<>+16(SB)/8, $0x0100070605040302
DATA rotations<>+24(SB)/8, $0x09080f0e0d0c0b0a
GLOBL rotations<>(SB), RODATA|NOPTR, $32

// a += b + 2 * low(a) * low(b); d ^= a
#define MIX(a, b, d, t) \
	VPMULUDQ a, b, t; VPADDQ a, b, a; VPADDQ t, t, t; VPADDQ a, t, a; VPXOR a, d, d

#define RIGHT63(b, t) VPSRLQ $63, b, t; VPADDQ b, b, b; VPXOR t, b, b

// GB of section 3.6, on the columns of two matrices: one in Y0 to Y3, and one in Y4 to Y7.
#define GB \
	MIX(Y0, Y1, Y3, Y8); MIX(Y4, Y5, Y7, Y9); VPSHUFD $0xb1, Y3, Y3; VPSHUFD $0xb1, Y7, Y7; \
	MIX(Y2, Y3, Y1, Y8); MIX(Y6, Y7, Y5, Y9); VPSHUFB Y10, Y1, Y1; VPSHUFB Y10, Y5, Y5; \
	MIX(Y0, Y1, Y3, Y8); MIX(Y4, Y5, Y7, Y9); VPSHUFB Y11, Y3, Y3; VPSHUFB Y11, Y7, Y7; \
	MIX(Y2, Y3, Y1, Y8); MIX(Y6, Y7, Y5, Y9); RIGHT63(Y1, Y8); RIGHT63(Y5, Y9)

// SHEAR turns the diagonals of both into columns, or back.
#define SHEAR(second, fourth) \
	VPERMQ second, Y1, Y1; VPERMQ $0x4e, Y2, Y2; VPERMQ fourth, Y3, Y3; \
	VPERMQ second, Y5, Y5; VPERMQ $0x4e, Y6, Y6; VPERMQ fourth, Y7, Y7

#define PERMUTE GB; SHEAR($0x39, $0x93); GB; SHEAR($0x93, $0x39)

// ROWIN loads part of x ^ y, which it also leaves in out. ROWOUT keeps the result on the stack.
#define ROWIN(at, r) VMOVDQU at(SI)(CX*1), r; VPXOR at(DX)(CX*1), r, r; VMOVDQU r, at(DI)(CX*1)
#define ROWOUT(at, r) VMOVDQA r, at(BX)(CX*1)

// A column has 16 bytes of each row. These move two rows' parts of two columns, of which r has the first.
#define COLUMNIN(at, next, r, s) \
	VMOVDQA at(BX)(CX*1), Y8; VMOVDQA next(BX)(CX*1), Y9; VPERM2I128 $0x20, Y9, Y8, r; VPERM2I128 $0x31, Y9, Y8, s

#define COLUMNOUT(at, next, r, s) \
	VPERM2I128 $0x20, s, r, Y8; VPXOR at(DI)(CX*1), Y8, Y8; VMOVDQU Y8, at(DI)(CX*1); \
	VPERM2I128 $0x31, s, r, Y9; VPXOR next(DI)(CX*1), Y9, Y9; VMOVDQU Y9, next(DI)(CX*1)

// func compress(out, x, y *block)
TEXT ·compress(SB), 0, $1056-24
	MOVQ out+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ y+16(FP), DX
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	VBROADCASTI128 rotations<>+0(SB), Y10
	VBROADCASTI128 rotations<>+16(SB), Y11
	XORQ CX, CX

rows:
	ROWIN(0, Y0); ROWIN(32, Y1); ROWIN(64, Y2); ROWIN(96, Y3)
	ROWIN(128, Y4); ROWIN(160, Y5); ROWIN(192, Y6); ROWIN(224, Y7)
	PERMUTE
	ROWOUT(0, Y0); ROWOUT(32, Y1); ROWOUT(64, Y2); ROWOUT(96, Y3)
	ROWOUT(128, Y4); ROWOUT(160, Y5); ROWOUT(192, Y6); ROWOUT(224, Y7)
	ADDQ $256, CX
	CMPQ CX, $1024
	JB   rows
	XORQ CX, CX

columns:
	COLUMNIN(0, 128, Y0, Y4); COLUMNIN(256, 384, Y1, Y5); COLUMNIN(512, 640, Y2, Y6); COLUMNIN(768, 896, Y3, Y7)
	PERMUTE
	COLUMNOUT(0, 128, Y0, Y4); COLUMNOUT(256, 384, Y1, Y5); COLUMNOUT(512, 640, Y2, Y6); COLUMNOUT(768, 896, Y3, Y7)
	ADDQ $32, CX
	CMPQ CX, $128
	JB   columns
	VZEROUPPER
	RET
