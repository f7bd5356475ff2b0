// Checks, clips, weights, rotates and rounds a device's slice of its delta (docs/protocol.md).

import { formatHex } from "../download.mjs";
import { expandKey, hashParts, joinBytes } from "./cryptography.mjs";
import { CHECKSUM_LENGTH, DeviceRefusal, checkSafety } from "./descriptor.mjs";
import { createTail, drawMetricRatio, encodeLimbs, encodeNorm } from "./tail.mjs";

// With fewer values, an honest delta can resemble the model or noise by chance.
const MIN_VALUE_COUNT = 256;
const PROJECTION_TOLERANCE = 0.25;
const MAX_WEIGHTS_NORM_RATIO = 3;
// Covers the floating-point error of the norm and of the rotation.
const NORM_TOLERANCE = 1 + 2 ** -12;
// The low bits of larger floats are 0, so a sum would show the device with the least weight.
const MAX_WORD_RMS = 2 ** 22;
// A weight that is smaller by more would put its device below the last bit of the others' noise.
const MAX_EXACT_WEIGHT = 2 ** 32;
// An integer of any size has a precision of 1, which the dither of this magnitude covers.
const MAX_INTEGER_MAGNITUDE = 2 ** 23;
// A plan with another field may need another encoding, and a wrong report ruins the whole sum.
const PLAN_FIELDS = (
  "segments slice_count bit_count scale rotation_seed clip_norm is_normalized is_private exact " +
  "max_example_count max_weight outlier_rule tensor_scales frozen_tensors metric_ranges " +
  "training max_summed_norm has_metric_factors has_trained_density"
).split(" ");

const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const roundToThousandths = (value) => Math.round(1000 * value) / 1000;

function computeProduct(first, second) {
  let total = 0;
  for (let index = 0; index < first.length; index++) total += first[index] * second[index];
  return total;
}

/** Sorts by code points, as the servers do. `sort` would compare UTF-16 units. */
function sortNames(names) {
  const getKey = (name) => formatHex(joinBytes(name));
  return [...names].sort((first, second) => (getKey(first) < getKey(second) ? -1 : 1));
}

function parsePlan(descriptor) {
  const plan = JSON.parse(descriptor.plan);
  const unknownFields = Object.keys(plan).filter((key) => !PLAN_FIELDS.includes(key));
  checkSafety(!unknownFields.length, `the plan has the unknown fields ${unknownFields}`);
  checkSafety(
    !plan.exact || plan.max_weight <= MAX_EXACT_WEIGHT,
    `max_weight is ${plan.max_weight}; the limit with exact is 2^32`,
  );
  const isPositive = (value) => Number.isInteger(value) && value > 0;
  checkSafety(plan.segments.flat().every(isPositive), "a segment is not two positive integers");
  const counts = plan.segments.map(([length, stride]) => Math.ceil(length / stride));
  const rowCount = Math.ceil(sumValues(counts) / CHECKSUM_LENGTH);
  const sizes = `${[plan.slice_count, plan.bit_count, rowCount * CHECKSUM_LENGTH]}`;
  checkSafety(
    sizes === `${[descriptor.slice_count, descriptor.bits, descriptor.value_count]}`,
    `the plan implies the slice_count, bits and value_count ${sizes}, unlike the descriptor`,
  );
  return plan;
}

const listSummedNames = (plan, tensors) =>
  sortNames(tensors.keys()).filter((name) => !plan.frozen_tensors.includes(name));

const isScaled = (plan, name) => Object.hasOwn(plan.tensor_scales, name);
const getScale = (plan, name) => (isScaled(plan, name) ? Math.fround(plan.tensor_scales[name]) : 1);

/** Returns the name and the view of each tensor in a vector of `flattenTensors`. */
function splitVector(plan, tensors, vector) {
  let stop = 0;
  return listSummedNames(plan, tensors).map((name) => {
    const start = stop;
    stop += tensors.get(name).values.length;
    return [name, vector.subarray(start, stop)];
  });
}

function limitIntegerMagnitudes(plan, tensors, vector) {
  for (const [name, part] of splitVector(plan, tensors, vector)) {
    if (tensors.get(name).dtype === "F32") continue;
    const limit = Math.abs(MAX_INTEGER_MAGNITUDE * getScale(plan, name));
    part.set(part.map((value) => Math.min(Math.abs(value), limit)));
  }
}

function measureDensity(plan, tensors, vector) {
  let [square, magnitude, count] = [0, 0, 0];
  for (const [name, part] of splitVector(plan, tensors, vector)) {
    if (plan.has_trained_density && isScaled(plan, name)) continue;
    square += computeProduct(part, part);
    magnitude = part.reduce((total, value) => total + Math.abs(value), magnitude);
    count += part.length;
  }
  if (!(square > 0 && count >= MIN_VALUE_COUNT)) return 0;
  return roundToThousandths(Math.min(1, magnitude / Math.sqrt(square * count)));
}

function flattenTensors(plan, tensors) {
  const names = listSummedNames(plan, tensors);
  const count = sumValues(names.map((name) => tensors.get(name).values.length));
  checkSafety(
    count === sumValues(plan.segments.map(([length]) => length)),
    `the plan's segments do not cover the model's ${count} values`,
  );
  const vector = new Float32Array(count);
  let index = 0;
  for (const name of names) {
    const scale = getScale(plan, name);
    for (const value of tensors.get(name).values) vector[index++] = Number(value) * scale;
  }
  return vector;
}

function selectSlice(plan, { descriptor, slice_index: sliceIndex }, vector) {
  const values = new Float32Array(descriptor.value_count);
  let [start, count] = [0, 0];
  for (const [length, stride] of plan.segments) {
    for (let offset = sliceIndex % stride; offset < length; offset += stride) {
      values[count++] = vector[start + offset];
    }
    start += length;
  }
  return values;
}

function measureDelta(delta, base, density) {
  const [square, baseSquare] = [computeProduct(delta, delta), computeProduct(base, base)];
  if (!Number.isFinite(square)) {
    const code = "non_finite_update";
    throw new DeviceRefusal(code, "the update holds NaN or infinity", code);
  }
  const ratio = Math.sqrt(square / baseSquare);
  const containsBase =
    ratio > 1 - PROJECTION_TOLERANCE &&
    ratio < MAX_WEIGHTS_NORM_RATIO &&
    base.reduce((count, value) => count + (value !== 0), 0) >= MIN_VALUE_COUNT &&
    base.some((value) => value !== base[0]) &&
    Math.abs(roundToThousandths(computeProduct(delta, base) / baseSquare) - 1) <
      PROJECTION_TOLERANCE;
  return { norm: Math.sqrt(square), density, containsBase };
}

/** No server sees a masked delta, so the device applies the tests of docs/outliers.md itself. */
function checkOutlierRule(rule, { norm, density, containsBase }) {
  if (!rule || rule.relaxation === "all") return;
  const failures = {
    weights: containsBase && norm >= rule.min_weights_norm,
    density: density > rule.limits?.max_density,
    norm: norm > rule.limits?.max_norm,
  };
  const cause = Object.keys(failures).find((name) => failures[name]);
  const message = `the update fails the ${cause} test, with norm ${norm} and density ${density}`;
  if (cause) throw new DeviceRefusal("outlier_update", message, cause);
}

/** Flips signs and applies the Walsh-Hadamard transform, to the first and the last 2^k values. */
async function rotateValues(values, seed) {
  const size = 2 ** (31 - Math.clz32(values.length));
  const stream = await expandKey(await hashParts("rotation", seed), size / 4);
  for (const start of new Set([0, values.length - size])) {
    const window = values.subarray(start, start + size);
    const signs = new Uint8Array(stream, start ? size / 8 : 0);
    for (let index = 0; index < size; index++) {
      window[index] *= (1 - 2 * ((signs[index >> 3] >> (index & 7)) & 1)) / Math.sqrt(size);
    }
    for (let half = 1; half < size; half *= 2) {
      for (let offset = 0; offset < size; offset += 2 * half) {
        for (let index = offset; index < offset + half; index++) {
          const first = window[index];
          window[index] += window[index + half];
          window[index + half] = first - window[index + half];
        }
      }
    }
  }
}

/** In a private round, at least 39% of the roundings are within the bound. */
function roundValues(plan, values) {
  const norm = NORM_TOLERANCE * plan.max_weight * plan.scale * plan.clip_norm;
  const maxSquare = norm ** 2 + values.length / 4 + norm + Math.sqrt(values.length) / 2;
  const words = new Float64Array(values.length);
  do {
    for (let index = 0; index < words.length; index++)
      words[index] = Math.floor(values[index] + Math.random());
  } while (plan.is_private && computeProduct(words, words) > maxSquare);
  return words;
}

/** Returns `{weight, words, tail}`, or throws a DeviceRefusal. */
export async function encodeSlice(secure, base, delta, { exampleCount, metrics }) {
  const plan = parsePlan(secure.descriptor);
  const weight = secure.correction * Math.min(exampleCount, plan.max_example_count);
  checkSafety(
    Number.isInteger(weight) && weight >= 1 && weight <= plan.max_weight,
    `weight is ${weight}; expected an integer from 1 to ${plan.max_weight}`,
  );
  const vector = flattenTensors(plan, delta);
  const baseVector = flattenTensors(plan, base);
  const measurement = measureDelta(vector, baseVector, measureDensity(plan, delta, vector));
  limitIntegerMagnitudes(plan, base, baseVector);
  checkOutlierRule(plan.outlier_rule, measurement);
  const values = selectSlice(plan, secure, vector);
  const norm = plan.is_private ? Math.sqrt(computeProduct(values, values)) : measurement.norm;
  const clippedNorm = plan.is_normalized && norm ? plan.clip_norm : Math.min(norm, plan.clip_norm);
  const maxNorm = MAX_WORD_RMS * Math.sqrt(values.length);
  const factor = norm && Math.min(weight * plan.scale * clippedNorm, maxNorm) / norm;
  for (let index = 0; index < values.length; index++) values[index] *= factor;
  await rotateValues(values, plan.rotation_seed);
  const ranges = sortNames(Object.keys(plan.metric_ranges)).map((name) => [
    name,
    plan.metric_ranges[name],
  ]);
  const weightFraction = weight / plan.max_weight;
  const tail = createTail(
    measurement,
    clippedNorm / plan.clip_norm,
    weightFraction,
    metrics ?? {},
    ranges,
    plan.has_metric_factors ? drawMetricRatio(secure.metric_factor) : 1,
  ).concat(
    encodeLimbs(plan.exact, baseVector, vector, measurement.norm, weightFraction),
    encodeNorm(plan.max_summed_norm, measurement.norm, weightFraction),
  );
  return { weight, words: roundValues(plan, values), tail };
}
