/** A PDF that opens without a password, but is encrypted to restrict its use (ISO 32000-1, section 7.6, revision 2). */

import { createHash } from "node:crypto";
import { type TestFile, writeDrawing } from "./files";

const PASSWORD_PADDING = Buffer.from("28bf4e5e4e758a4164004e56fffa01082e2e00b6d0683e802f0ca9fe6453697a", "hex");

/** Node's OpenSSL has no RC4. */
function encryptRc4(key: Buffer, data: Buffer): Buffer {
  const state = Buffer.from([...Array(256).keys()]);
  let other = 0;
  const swapBytes = (index: number, step: number) => {
    const value = state.readUInt8(index);
    other = (other + value + step) % 256;
    [state[index], state[other]] = [state.readUInt8(other), value];
    return state.readUInt8((state.readUInt8(index) + value) % 256);
  };
  for (const index of state.keys()) swapBytes(index, key.readUInt8(index % key.length));
  other = 0;
  return Buffer.from(data.map((byte, index) => byte ^ swapBytes((index + 1) % 256, 0)));
}

function hashParts(size: number, ...parts: Buffer[]): Buffer {
  return createHash("md5").update(Buffer.concat(parts)).digest().subarray(0, size);
}

/** Returns a PDF whose only page has the zlib stream `contents`. */
export function writeEncryptedDrawing(name: string, contents: Buffer): TestFile {
  const [owner, id] = [Buffer.alloc(32, 2), Buffer.alloc(16, 1)];
  const fileKey = hashParts(5, PASSWORD_PADDING, owner, Buffer.from("fcffffff", "hex"), id);
  const objectKey = hashParts(10, fileKey, Buffer.from([4, 0, 0, 0, 0]));
  const [ownerHex, idHex, userHex] = [owner, id, encryptRc4(fileKey, PASSWORD_PADDING)].map((part) =>
    part.toString("hex"),
  );
  const entries = `/ID [<${idHex}> <${idHex}>] /Encrypt <</Filter /Standard /V 1 /R 2 /P -4 /O <${ownerHex}> /U <${userHex}>>>`;
  const file = writeDrawing(name, "\0".repeat(contents.length));
  const text = String(file.buffer)
    .replace("/Length", "/Filter /FlateDecode /Length")
    .replace("/Root", `${entries} /Root`);
  const buffer = Buffer.from(text);
  encryptRc4(objectKey, contents).copy(buffer, buffer.indexOf(0));
  return { ...file, buffer };
}
