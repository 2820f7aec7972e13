#pragma once

// Each event of a storm needs the entry of every prefix before it, and each entry reads all the
// terms of a table. So a node keeps the results, and an event costs only its own prefix.

#include <memory_resource>
#include <mutex>
#include <unordered_map>

#include "scheme/table/entry.hpp"

namespace ras {

/// Results of the entry rule for one table, which must not change. It is thread-safe.
class EntryCache {
 public:
  /// Which feeders: those of select_feeders, list_withheld_feeders or get_entry.
  enum class Selection : std::uint8_t { entry, withheld, full_losses };

  /// What a result depends on, besides the table and the members.
  struct Inputs {
    EntryExtent extent;
    PrefixBalance balance;
    Selection selection = Selection::entry;

    bool operator==(const Inputs&) const = default;
  };

  /// For one kind of result.
  struct Capacity {
    /// All results are erased at this count.
    std::size_t max_count = 0;
    /// The results allocate nothing until they take this much.
    std::size_t reserved_bytes = 1;
  };

  explicit EntryCache(Capacity extents = {8192, 1}, Capacity feeders = {2048, 1})
      : extents_(extents), feeders_(feeders) {}

  /// Each calls compute unless it has the result.
  EntryExtent get_extent(std::span<const ContingencyId> members, const Inputs& inputs,
                         const auto& compute) {
    std::array<EntryExtent, 1> extent;
    if (!find_result(extents_, members, inputs, [&](auto found) { extent[0] = found[0]; })) {
      extent[0] = compute();
      add_result<EntryExtent>(extents_, members, inputs, extent);
    }
    return extent[0];
  }
  std::vector<FeederId> get_feeders(std::span<const ContingencyId> members, const Inputs& inputs,
                                    const auto& compute) {
    std::vector<FeederId> feeders;
    assign_feeders(members, inputs, feeders, [&] { feeders = compute(); });
    return feeders;
  }
  /// compute must replace the content of feeders.
  void assign_feeders(std::span<const ContingencyId> members, const Inputs& inputs,
                      std::vector<FeederId>& feeders, const auto& compute) {
    if (!find_result(feeders_, members, inputs,
                     [&](auto found) { feeders.assign(found.begin(), found.end()); })) {
      compute();
      add_result<FeederId>(feeders_, members, inputs, feeders);
    }
  }

  std::size_t get_miss_count() const {
    const std::scoped_lock lock(mutex_);
    return miss_count_;
  }

 private:
  template <typename Value>
  struct Results {
    struct Item {
      std::pmr::vector<ContingencyId> members;
      Inputs inputs;
      std::pmr::vector<Value> values;
    };
    /// By a hash of the members.
    using Items = std::pmr::unordered_multimap<std::size_t, Item>;

    explicit Results(Capacity capacity)
        : max_count(capacity.max_count),
          buffer(std::make_unique_for_overwrite<std::byte[]>(capacity.reserved_bytes)),
          memory(buffer.get(), capacity.reserved_bytes) {}

    std::size_t max_count;
    std::unique_ptr<std::byte[]> buffer;
    std::pmr::monotonic_buffer_resource memory;
    std::optional<Items> items{std::in_place, &memory};
  };

  static std::size_t compute_hash(std::span<const ContingencyId> members) {
    std::size_t hash = 0;
    for (const ContingencyId id : members) {
      hash = hash * 1'000'003 + id + 1;
    }
    return hash;
  }

  /// Returns whether the result is known. If so, it calls copy_values with it.
  template <typename Value>
  bool find_result(const Results<Value>& results, std::span<const ContingencyId> members,
                   const Inputs& inputs, const auto& copy_values) const {
    const std::scoped_lock lock(mutex_);
    for (auto [item, end] = results.items->equal_range(compute_hash(members)); item != end;
         ++item) {
      if (item->second.inputs == inputs && std::ranges::equal(item->second.members, members)) {
        copy_values(std::span(item->second.values));
        return true;
      }
    }
    return false;
  }

  template <typename Value>
  void add_result(Results<Value>& results, std::span<const ContingencyId> members,
                  const Inputs& inputs, std::span<const Value> values) {
    const std::scoped_lock lock(mutex_);
    ++miss_count_;
    if (results.items->size() >= results.max_count) {
      results.items.reset();
      results.memory.release();
      results.items.emplace(&results.memory);
    }
    results.items->emplace(
        compute_hash(members),
        typename Results<Value>::Item{{members.begin(), members.end(), &results.memory},
                                      inputs,
                                      {values.begin(), values.end(), &results.memory}});
  }

  mutable std::mutex mutex_;
  Results<EntryExtent> extents_;
  Results<FeederId> feeders_;
  std::size_t miss_count_ = 0;
};

}  // namespace ras
