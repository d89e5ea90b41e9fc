// PMIx, which is all that Open MPI 5 speaks. A PMIx server would tie a rank to its first node by a
// socket and shared memory. So the real library starts without one, as for a lone process, and the
// few calls that concern other ranks are answered from the Store instead.
#pragma once

namespace ferry::rank::pmi {

// Until this is called, every PMIx call goes to the real library.
void take_over_pmix();

}  // namespace ferry::rank::pmi
