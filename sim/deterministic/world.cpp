#include "sim/deterministic/world.hpp"

#include "arming/compute_table.hpp"
#include "sim/deterministic/controller_process.hpp"
#include "sim/deterministic/field_process.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras::sim::deterministic {
namespace {

Trace make_trace(Random& random) {
  const GridSize size = random.draw_chance(0.9) ? GridSize{6, 2, 72, 5} : GridSize{9, 3, 108, 6};
  Trace trace{std::make_shared<const GridModel>(generate_grid(size, random.draw_bits()))};
  trace.numbering = {random.draw_chance(0.75) ? 5U : 3U,
                     static_cast<std::uint32_t>(2 * trace.model->detector_sites.size()),
                     size.substation_count};
  trace.nodes.resize(trace.numbering.get_count());
  return trace;
}

TablePointer provision_default(const GridModel& model, const Settings& settings) {
  const ComputedTable computed = compute_default_table(model, settings);
  return std::make_shared<const StoredTable>(make_provisioned_table(
      make_default_image(computed.table), encode_table_details(computed.details)));
}

}  // namespace

World::World(std::uint64_t seed, bool prints_steps)
    : is_verbose(prints_steps),
      random(seed),
      trace(make_trace(random)),
      model(*trace.model),
      layout(make_scheme_layout(model, trace.numbering.controller_count)),
      initial_settings(make_default_settings(model)),
      provisioned_default(provision_default(model, initial_settings)),
      network(*this),
      plant(*this) {
  TableTrace& table = record_table(*provisioned_default);
  table.holder_mask_at_release = table.holder_mask = (1U << layout.controller_count) - 1;
  for (NodeIndex index = 0; index < trace.numbering.get_count(); ++index) {
    const NodeId node = trace.numbering.get_id(index);
    if (node.role == Role::controller) {
      processes.push_back(std::make_unique<ControllerProcess>(*this, node));
    } else {
      processes.push_back(std::make_unique<FieldProcess>(*this, node));
    }
    scheduler.schedule_after(random.draw_duration(0ms, 300ms),
                             [this, index] { processes[index]->start(); });
  }
}

TableTrace& World::record_table(const StoredTable& table) {
  const auto [entry, is_new] = trace.tables.try_emplace(table.image.id);
  if (is_new) {
    entry->second = {table.image.header, decode_stored_table(table), {}, get_time()};
    for (const TableFragment& fragment : split_into_fragments(table.image)) {
      entry->second.fragment_sections.push_back(fragment.section);
    }
  }
  return entry->second;
}

}  // namespace ras::sim::deterministic
