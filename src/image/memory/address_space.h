// Gives a restore target the memory layout of the moving process.
#pragma once

#include "image/files/file_restorer.h"
#include "image/memory/mappings.h"
#include "image/memory/ranges.h"
#include "image/trace/fd_passer.h"
#include "image/trace/vdso.h"

namespace ferry::image {

// Where the kernel thinks the heap, the arguments and so on are.
struct MmFields {
  std::array<std::uint64_t, 11> addresses{};  // as struct prctl_mm_map begins
  std::string auxiliary_vector;
  std::optional<FileIndex> executable;
  FirstVdso vdso;
};
Result<MmFields> capture_mm_fields(Tracee& tracee, const FileTable& files);

using OpenMappedFile = std::function<Result<Fd>(FileIndex index, int flags)>;

struct MappedFiles {
  OpenMappedFile open;
  // The very open file that the descriptor of this number will have. A twin needs none.
  std::function<Result<Fd>(DescriptorId)> open_descriptor;
};

// Unmaps all but the stub and what is `kept`, and parks the vDSO beside that. Returns where its
// parts now are.
Result<std::vector<Range>> clear_address_space(Tracee& restore_target, const Ranges& kept = {});

// Maps the layout, before the pages arrive. The ranges in `kept` are already mapped.
Result<> lay_out(Tracee& restore_target, const Layout& layout, const Ranges& kept,
                 const MappedFiles& files, FdPasser& fd_passer);

// These three follow after the pages have arrived.
Result<> place_vdso(Tracee& restore_target, const Layout& layout, const FirstVdso& first,
                    const std::vector<Range>& parked);
Result<> seal_layout(Calls& calls, const Layout& layout, const FileRestorer& files,
                     FdPasser& fd_passer, const AcceptedLosses& accepted);
Result<> restore_mm_fields(Calls& calls, const MmFields& mm_fields, const OpenMappedFile& open,
                           FdPasser& fd_passer);

}  // namespace ferry::image
