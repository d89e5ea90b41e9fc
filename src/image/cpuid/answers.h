// What CPUID says to a process with --common-cpu: the same on every node that it moves to.
#pragma once

#include <string_view>

namespace ferry::image {

// Records this CPU's maker, model, caches and features, less the features that `limit` does not
// name. All other questions, such as a core's number, still go to the CPU.
void record_cpuid_answers(std::string_view limit);

// Whether the C library, which has asked already, was told to keep to `limit`.
bool c_library_keeps_to(std::string_view limit);

// Called in place of the instruction, and changes the same registers. Not for calls from C++.
extern "C" void ferry_masked_cpuid();

}  // namespace ferry::image
