// Giving a blank process the memory layout of the one that moves.
#pragma once

#include "image/files/landing.h"
#include "image/memory/mappings.h"
#include "image/memory/ranges.h"
#include "image/trace/lender.h"
#include "image/trace/vdso.h"

namespace ferry::image {

// Where the kernel thinks the heap, the arguments and so on are.
struct Landmarks {
  std::array<std::uint64_t, 11> addresses{};  // as struct prctl_mm_map begins
  std::string auxiliary_vector;
  std::optional<FileIndex> executable;
  FirstVdso vdso;
};
Result<Landmarks> capture_landmarks(Tracee& tracee, const FileTable& files);

// Unmaps all but the stub, and parks the vDSO beside that. Returns where its parts now are.
Result<std::vector<Range>> clear_address_space(Tracee& blank);

// Before the pages come. What is `kept` is already mapped.
Result<> lay_out(Tracee& blank, const Layout& layout, const Ranges& kept, const Landing& files,
                 Lender& lender);

// After they have.
Result<> place_vdso(Tracee& blank, const Layout& layout, const FirstVdso& first,
                    const std::vector<Range>& parked);
Result<> seal_layout(Calls& calls, const Layout& layout, const Landing& files, Lender& lender,
                     const AcceptedLosses& accepted);
Result<> restore_landmarks(Calls& calls, const Landmarks& landmarks, const Landing& files,
                           Lender& lender);

}  // namespace ferry::image
