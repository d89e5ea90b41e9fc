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
constexpr Address cpu_times = code + page_bytes;  // writable from here up to `more_call_data`
constexpr Address call_table = cpu_times + 128 * kibibyte;
constexpr Address call_data = call_table + 64 * kibibyte;
// Mapped only while calls need it, since it counts against the process's limits.
constexpr Address more_call_data = call_data + 64 * kibibyte;
constexpr Address parking = code + 4 * mebibyte;  // for the host's vDSO
constexpr Address end = parking + 512 * mebibyte;

// Places in the code, as stub.cpp pins them.
constexpr Address run_calls = code;
constexpr Address report_done = code + 0x50;
constexpr Address system_call = code + 0x80;
constexpr Address after_trampoline_call = code + 0x82;
constexpr Address after_message = system_call + 0x70;
constexpr Address use_tile = code + 0x140;  // goes on with run_calls

ByteView machine_code();

}  // namespace stub
}  // namespace ferry::image
