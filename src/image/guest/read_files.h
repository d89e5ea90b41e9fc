// Notes the local files that the process reads. Like notes.h, this allocates nothing, takes no lock
// and leaves errno alone.
#pragma once

namespace ferry::image {

// After an open that allows reading.
void note_open_for_read(int descriptor);

}  // namespace ferry::image
