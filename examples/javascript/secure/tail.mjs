// The words after a device's slice, whose sums describe the round's updates (docs/protocol.md).

// The word for 1 at the largest weight.
const TAIL_UNIT = 2 ** 30;
// The limbs of 2^16 devices add up to at most 2^62.
const LIMB_RADIX = 2 ** 46;
// A delta is a multiple of its base value's precision. Without noise of that size, servers could
// choose weights with which the low bits of an exact sum are those of one device.
const DITHER_FRACTION = 2 ** -23;
// The word of the plan's `max_summed_norm` at the largest weight.
const NORM_UNIT = 2 ** 46;
// Key holders check only the updates' weights, so a device bounds how far its metrics' differ.
const [MIN_METRIC_FACTOR, MAX_METRIC_FACTOR] = [256, 4096];
// A device lowers that factor at random by up to this fraction. Otherwise the other devices could
// cancel in the difference of two sums of one model, which the key holders would not notice.
const METRIC_JITTER = 0.2;
const BINS_PER_OCTAVE = 4;
const DENSITY_BIN_COUNT = 32;
const METRIC_SCALAR_COUNT = 4;
const NORM_BOUNDS = listLowerBounds(-40, 40);
const METRIC_BOUNDS = listLowerBounds(-16, 0);

/** Bin 0 starts at 0. The others divide each octave, from 2^`minExponent` on, evenly. */
function listLowerBounds(minExponent, maxExponent) {
  const getBound = (_, index) =>
    (1 + (index % BINS_PER_OCTAVE) / BINS_PER_OCTAVE) *
    2 ** (minExponent + Math.floor(index / BINS_PER_OCTAVE));
  return [
    0,
    ...Array.from({ length: 1 + BINS_PER_OCTAVE * (maxExponent - minExponent) }, getBound),
  ];
}

const findBin = (bounds, value) => bounds.findLastIndex((bound) => bound <= value);

const encodeOneHot = (hotIndex, length) =>
  Array.from({ length }, (_, index) => Number(index === hotIndex));

function encodeMetric(value, [minimum, maximum], weight) {
  if (!(typeof value === "number" && value >= minimum && value <= maximum)) {
    return encodeOneHot(
      typeof value === "number" ? 1 : -1,
      METRIC_SCALAR_COUNT + METRIC_BOUNDS.length,
    );
  }
  const fraction = (value - minimum) / (maximum - minimum);
  const index = findBin(METRIC_BOUNDS, fraction);
  const [lower, upper = lower] = METRIC_BOUNDS.slice(index);
  const isRoundedUp = Math.random() * (upper - lower) < fraction - lower;
  return [
    1,
    0,
    weight,
    Math.round(weight * fraction),
    ...encodeOneHot(index + isRoundedUp, METRIC_BOUNDS.length),
  ];
}

/** Returns two words for each value of `delta` that the plan's `exact` field selects. */
export function encodeLimbs(exact, base, delta, norm, weightFraction) {
  if (!exact) return [];
  const factor = weightFraction / Math.max(norm, exact.clip_norm);
  const selectValues = (vector) =>
    exact.spans.flatMap(([start, stop]) => Array.from(vector.subarray(start, stop)));
  const baseValues = selectValues(base);
  return selectValues(delta).flatMap((value, index) => {
    const magnitude = value && Math.abs(baseValues[index]) + Math.abs(value);
    const noise = (Math.random() - 0.5) * DITHER_FRACTION * magnitude;
    const scaled = (value + noise) * factor * LIMB_RADIX;
    // Adding 0 turns -0 into 0.
    return [Math.trunc(scaled) + 0, Math.trunc((scaled % 1) * LIMB_RADIX) + 0];
  });
}

/** Returns the word that the plan's `max_summed_norm` field asks for, or none. */
export function encodeNorm(maxNorm, norm, weightFraction) {
  return maxNorm ? [Math.round(NORM_UNIT * weightFraction * Math.min(1, norm / maxNorm))] : [];
}

/** Returns the metrics' weight over the update's, for an assignment's `metric_factor`. */
export function drawMetricRatio(factor) {
  const value = Number.isFinite(factor) ? factor : MAX_METRIC_FACTOR;
  const bounded = Math.min(Math.max(value, MIN_METRIC_FACTOR), MAX_METRIC_FACTOR);
  return (bounded / MAX_METRIC_FACTOR) * (1 - METRIC_JITTER * Math.random());
}

/** The fractions are the clipped norm over the clip norm, and the weight over the largest. */
export function createTail(
  { norm, density, containsBase },
  clippedFraction,
  weightFraction,
  metrics,
  ranges,
  metricRatio,
) {
  const weight = Math.max(1, Math.round(TAIL_UNIT * weightFraction));
  const metricWeight = Math.max(1, Math.round(weight * metricRatio));
  return [
    Math.round(weight * clippedFraction),
    Number(containsBase),
    ...encodeOneHot(findBin(NORM_BOUNDS, norm), NORM_BOUNDS.length),
    ...encodeOneHot(
      Math.min(Math.floor(density * DENSITY_BIN_COUNT), DENSITY_BIN_COUNT - 1),
      DENSITY_BIN_COUNT,
    ),
    ...ranges.flatMap(([name, range]) => encodeMetric(metrics[name], range, metricWeight)),
  ];
}
