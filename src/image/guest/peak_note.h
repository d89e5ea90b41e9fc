// See image/peak_notes.h.
#pragma once

namespace ferry::image {

// What the children that this process has waited for have used so far.
struct ChildrenUse {
  long peak_kibibytes = 0;  // of the largest
  long faults = 0;
  long cpu_ms = 0;
  long waits = 0;  // voluntary context switches
};

// These leave errno alone.
ChildrenUse read_children_use();
void note_peak_of_children(const ChildrenUse& before);

// For a call that may wait for a child.
template <class Wait>
auto noting_child_peak(Wait wait) {
  const ChildrenUse before = read_children_use();
  const auto result = wait();
  note_peak_of_children(before);
  return result;
}

}  // namespace ferry::image
