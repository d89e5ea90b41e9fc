// The system calls that a rank's library makes often. They all use one instruction, which a closed
// gate exempts; see docs/internals/gate.md. So none of them may name a file, and no other call may
// follow while one of them has blocked SIGSYS. Only the service thread may call ppoll here, since
// the gate stops following a thread that does.
#pragma once

#include <cstdint>

namespace ferry {

// The eight bytes that follow that instruction: a jump over the word "ferry!".
constexpr std::uint64_t own_call_mark = 0x2179'7272'6566'06eb;

long make_own_call(long number, long first, long second, long third, long fourth);

// As syscall(2), with up to four arguments. The others are zero.
template <class First = long, class Second = long, class Third = long, class Fourth = long>
long own_call(long number, First first = 0, Second second = 0, Third third = 0, Fourth fourth = 0) {
  // NOLINTNEXTLINE(google-readability-casting): each is a pointer or an integer
  return make_own_call(number, long(first), long(second), long(third), long(fourth));
}

}  // namespace ferry
