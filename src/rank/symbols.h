// Finds the MPI library's own definitions, which libferry.so's hide from the program.
#pragma once

namespace ferry::rank {

// The definition that the program would get without ferry, or null. Looks into libraries that were
// loaded privately too, as Python loads MPI. Among those, one with a true MPI goes before a stub.
void* find_next_symbol(const char* name);

template <class Type>
Type* find_next(const char* name) {
  return reinterpret_cast<Type*>(find_next_symbol(name));
}

}  // namespace ferry::rank
