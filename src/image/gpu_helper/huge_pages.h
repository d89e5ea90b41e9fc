// Gives huge pages to the buffer into which the driver saves a process's device memory. Faulting in
// small pages takes most of a checkpoint's time. See journal/gpus.md.
#pragma once

#include <functional>

#include "base/result.h"

namespace ferry::image::gpu {

// Traces the driver's thread in that process during `checkpoint`. If it cannot, the checkpoint is
// only slower. The caller has blocked all signals.
Result<> with_huge_pages(int drivers_thread, const std::function<Result<>()>& checkpoint);

}  // namespace ferry::image::gpu
