// Knows which of the program's sessions are open. Each rank opens and ends its own, when it likes.
#pragma once

namespace ferry::rank::mpi {

// `place` holds the handle.
void note_session_opened(const void* place);

bool has_open_session();

}  // namespace ferry::rank::mpi
