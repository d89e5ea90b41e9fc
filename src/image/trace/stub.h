// The only part of ferry's capture that lives in the process: a page of code and a workspace, at an
// address that neither the kernel's allocator nor a sanitizer picks. Each host maps its own.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace ferry::image {

using Address = std::uint64_t;
constexpr std::size_t page_bytes = 4096;

namespace stub {

constexpr Address code = 0x2000'0000'0000;
constexpr Address cpu_times = code + page_bytes;  // writable from here up to `parking`
constexpr Address call_data = cpu_times + 64 * kibibyte;
constexpr Address call_table = call_data + 2 * mebibyte;
constexpr Address parking = call_table + 2 * mebibyte;  // for the host's vDSO
constexpr Address end = parking + 512 * mebibyte;

// Places in the code, as stub.cpp pins them.
constexpr Address run_calls = code;
constexpr Address report_done = code + 0x50;
constexpr Address system_call = code + 0x80;
constexpr Address after_trampoline_call = code + 0x82;
constexpr Address use_tile = code + 0xc0;  // goes on with run_calls

ByteView machine_code();

}  // namespace stub
}  // namespace ferry::image
