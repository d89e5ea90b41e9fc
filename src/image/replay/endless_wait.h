// Finds a twin that waits for a pipe, a socket or a timer's descriptor. In a twin those never
// have anything to read, even if the twin has written to them itself.
#pragma once

namespace ferry::image {

// Whether the main thread waits for such a descriptor with no timeout, or all threads wait for
// those and for each other. It is one look, which may catch a call that is about to return.
bool waits_endlessly(int twin_pid);

}  // namespace ferry::image
